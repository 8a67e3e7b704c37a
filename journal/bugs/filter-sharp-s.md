# `STRASSE` did not match `Straße`

**Found by** the clients tester, a model, with real processes.

**Symptom.** `--where` and `--species` ignored the case of `ß` only if the value had it.

**Cause.** The filter listed the uppercase form of its value, but not the texts whose uppercase form it is.

**Fix.** The reader folds both sides. Holders evaluate as 0.2.0 does, so they receive every spelling that folds to the value. If those exceed the limits, only the reader evaluates that condition.

**Test.** `sharp_s_matches_its_uppercase_form`.

**Cost.** Each `ss` or sigma in a value doubles its predicates.
