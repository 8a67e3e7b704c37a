# `--replace` withdrew rows that had moved to a nested JSON collection or an XML file

**Found by** the second import tester, a model, on real processes.

**Symptom.** Rows that moved to an array of arrays, an object of objects, an XML file or a formerly empty file of a ZIP archive were withdrawn with exit 0.

**Cause.** Only what `--table` can select counted as an unread table of a JSON wrapper. Every XML file counted as metadata, and an empty file as a known table.

**Fix.** Such collections are unread tables. XML files are metadata only in a Darwin Core Archive, and an empty file is no table.

**Test.** `rows_in_a_nested_json_collection_are_withdrawn_only_after_a_question` and `rows_in_an_xml_file_or_a_formerly_empty_one_are_withdrawn_only_after_a_question`.

**Cost.** New metadata that is nested two levels deep in a wrapper asks once.
