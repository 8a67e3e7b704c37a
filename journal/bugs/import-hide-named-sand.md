# A bird hide named Sand marked its rows as private

**Found by** the tester of the last import fixes, a model, on real peers.

**Symptom.** `hide` = `Sand` caused the question about private rows.

**Cause.** `SAND` is the Danish [boolean](import-localized-booleans.md) for true, and case was ignored.

**Fix.** In a column that need not be a flag, this word counts only in uppercase. Requiring uppercase of every word would publish a row with `protected` = `Verdadero`, which is worse than a question.

**Test.** `localized_boolean_is_a_flag`.

**Cost.** A Danish `protected` = `Sand` is no mark, as in 0.2.0. A hide named `Vero` still causes the question.

**Reported again, and kept.** `hide` = `Vero` is also an Italian flag, and the row does not show which. `--private-rows include` answers the question, whereas a leak is permanent.
