# `--replace` withdrew the records of another file

**Found by** the import tester and the withdrawal tester, both models.

**Symptom.** After `lumen key import` or an upgrade, importing an unchanged file gave its dataset every record with one of its keys. A correction of one cell then withdrew all 40 records of another file that also numbers its rows from 1, with exit 0.

**Cause.** `pair_rows` adopted each record without a dataset by its key, once any such record equalled a row.

**Fix.** Only equality makes a member, and the record log says so with `EQUAL_ROW_TAG`. A record that only has the key of a new or private row is *unproven*: it causes a question, and is never withdrawn. The adoptions of 0.3.0 are unproven until a row equals them again. See [the design](../import-ownership.md).

**Tests.** `equal_key_gives_a_dataset_no_record_of_another_file`, `record_that_only_has_the_key_of_a_row_causes_a_question_until_it_is_answered`, `adopted_record_is_withdrawn_only_after_it_has_equalled_a_row_again`, and the model test.

**Cost.** A file that was edited before its dataset had seen it needs `lumen withdraw ID` for the old versions.
