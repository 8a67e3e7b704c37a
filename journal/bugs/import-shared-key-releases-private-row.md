# A private row with the key of a public one was forgotten

**Found by** the importer tester, a model.

**Symptom.** Once the row lost its mark and got its own key, it was published without a question.

**Cause.** A public row with the key of a private entry counts as the release of that entry.

**Fix.** An omitted row is stored without its key if a published row of the file has that key.

**Tests.** `private_row_with_the_key_of_a_public_one_stays_withheld`.

**Cost.** One question after an edit of such a row.
