# An edited row from after `--last-line` was published if another took its position

**Found by** a tester of the import, a model. It was a known issue.

**Cause.** A footer changes with every version, so any newly omitted row excused a missing one from after `--last-line`, also if that was an observation.

**Fix.** Only the rows of another table are excused in that way. They have a new reason in the list of withheld rows. A total or a note there was never listed.

**Tests.** `edited_row_that_another_replaces_after_the_last_line_causes_a_question`, and `changed_total_or_table_after_the_last_line_causes_no_question` against needless questions.

**Cost.** A file whose unfinished last row is omitted, and is completed by the next import, asks each time. An entry from before this fix counts as an observation, so a changed second table asks once. A row of another table that is edited, moved up and replaced is still published.
