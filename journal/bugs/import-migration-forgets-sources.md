# The migration lost withheld rows of earlier sources and renamed files

**Found by** the importer tester, a model.

**Symptom.** After the upgrade, a withdrawn row was published again from any source but the latest, and from a renamed file after an edit.

**Cause.** 0.3.0 stored no source, and the migration assumed the latest. It hashed a key with the tag of its dataset, and the search used only the tag of the importing one.

**Fix.** A migrated row that no file is expected to have counts for every source of its dataset. Keys are searched with the tag of each dataset that has such a row.

**Tests.** `withdrawn_row_of_an_earlier_source_stays_known`, `key_of_a_withdrawn_row_is_found_in_a_renamed_file`.

**Cost.** Such a key also causes a question in another source, as in 0.3.0.
