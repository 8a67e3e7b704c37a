# A total labeled Ergebnis was published as an observation

**Found by** the last clients tester, a model, on real peers.

**Cause.** The list of labels lacked the word.

**Fix.** It has `Ergebnis` and `Gesamtergebnis`.

**Limit.** A workbook's declaration of a totals row is not read, so a label in another language can still be missed.

**Test.** `german_totals_row_is_no_observation`.
