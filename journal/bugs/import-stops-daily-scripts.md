# New questions stopped daily imports

**Found by** the importer tester, a model.

**Symptom.** One withdrawn row of stdin stopped every later dataset. A growing file stopped at each higher `--last-line`. The observer `Max` in the last row looked like a total.

**Cause.** A row from stdin was expected in every file. A higher `--last-line` was no answer in a changed file. A label was judged without the earlier rows.

**Fix.** A withdrawn row from stdin counts as one of a dataset does: where a file has it, or shares rows with stdin. A higher `--last-line` is an answer while an omitted row still follows the earlier line. A label that an earlier observation has is no summary, unless its row is sparser.

**Tests.** `withdrawn_row_of_stdin_stops_only_the_files_that_may_have_it`, `higher_last_line_publishes_the_omitted_rows_unless_they_have_moved`, `value_of_earlier_rows_is_no_label_of_a_summary`.

**Cost.** An edited row from stdin is not recognized in a file without any unchanged row, unless its key is a UUID or a URI.
