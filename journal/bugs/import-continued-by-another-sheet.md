# Another sheet cleared an unfinished import, and the right import did not

**Found by** the fourth clients tester, a model, on real peers.

**Symptom.** An upload that a concurrent import had refused became `continued` when another sheet was published. It stayed `unfinished` after `lumen import` had published its own sheet.

**Cause.** An entry without a plan was compared by name and size. An upload's name has no directory, and neither says which table was chosen.

**Fix.** It is compared by the hash of its content, and the successor must select its tables and header line. Name and size apply only if either hash is missing.

**Test.** `import_without_a_plan_is_continued_by_the_same_content_and_table`.

**Cost.** An upload that failed for a wrong table name or header line stays unfinished until it is dismissed.
