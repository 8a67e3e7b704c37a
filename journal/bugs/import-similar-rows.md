# Imports skipped new rows, and published changed rows twice

**Found by** the importer tester, the page tester and the clients tester, all models.

**Symptom.** On real peers, `--similar-rows skip` omitted rows of another day, second or century. Rows were published twice after a column was added
or dropped, a cell was cleared, a nested JSON object was rewritten, or a spreadsheet respelled a percentage, duration, identifier or date.

**Cause.** Similarity was the equality of one hash per row. So the hash omitted whatever any notation omits, and the shared columns and the precision
were those of all rows together.

**Fix.** Rows without an equal counterpart are compared pair by pair, through an index of the file's new rows. A cell has a set of readings, and two rows
are similar only if each cell that both state has a common reading. Evidence that also occurs by chance, such as a subset of the columns, counts if most rows show it.
Nested objects are compared by their members.

**Limits.** A row whose value is respelled in an unknown way is new.

**Tests.** `import_identity::similar_rows`, `only_other_spellings_of_a_value_agree_with_it`, and `test_doubtful_repeats_cause_questions` in the browser.

**Cost.** By reading the code: if both sides have unpaired rows, the published ones are read twice and the distinct values of the new rows are held in memory.
The import cache is rebuilt once.
