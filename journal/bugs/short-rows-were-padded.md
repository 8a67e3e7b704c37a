# A truncated or shifted row was published

**Found by** the tester of the clients, a model.

**Symptom.** A download that ended within a row published the latitude 5 for 51.2007. A row without a middle cell was published shifted, so its private flag marked nothing.

**Cause.** Every short row was padded, because some writers omit blank cells at the end.

**Fix.** The import asks about a short last row without a line break, if the others are complete. It asks about any short row if such rows are rare, and either the writer pads other rows or the table has a flag.
A file that is cut within its last cell looks like a whole one without a final line break.

**Tests.** `short_row_among_complete_ones_needs_a_decision`.

**Cost.** One `--keep-lines` for a typed file with a few short rows.
