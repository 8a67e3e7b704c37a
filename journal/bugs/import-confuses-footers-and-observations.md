# Footers and observations after `--last-line` were confused

**Found by** the import tester, a model, on real processes. The [fix for replaced rows](import-tail-row-is-replaced.md) caused the first case.

| Symptom | Cause |
|---|---|
| A changing summary, such as `Species seen` below a total or a table with years as its header, stopped every import | Each row without a suspicion counted as an observation. |
| An observation with a surplus cell was published after an edit, if another row took its position | A malformed row has no payload to hash, so it was not listed. |

**Fix.** One function, `BodyScanner::is_observation`, classifies every omitted row. A row that continues the table is an observation, unless its label names a statistic.
One that is malformed, or that follows a blank line or a footer, is an observation if it has the usual width and a number in each numeric column. A malformed observation is listed by its cells in the file.

**Tests.** `malformed_or_detached_observation_after_the_last_line_is_no_footer`, and four more footers in `changed_total_or_table_after_the_last_line_causes_no_question`.

**Cost.** A footer that fits every column still asks when it changes, as `Species seen,3` does below a table of `species,count` (`known_issue_changed_footer_that_fits_every_column_causes_a_question`). Taking every row below a total for a footer was rejected, because observations are appended there too.
An incomplete observation below a blank line counts as a row of another table.
