# A number with a label in its format was published as text

**Found by** the tester of the last import fixes, a model, on real peers.

**Symptom.** `"pH "General`, `"CHF "0` and `"n="0` published `pH 6.1`, `CHF 100` and `n=1`, which `--range` does not select.

**Cause.** The [fix for `P12`](import-altered-cell-values.md) took any letter before the value for a code.

**Fix.** The prefix of a code has only letters, digits, `-` and `_`.

**Test.** `code_keeps_its_displayed_prefix`.

**Cost.** `"Plot "0` publishes `12`, as in 0.2.0. `"pH"0`, without a space, is still a code.
