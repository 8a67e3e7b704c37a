# Daily values counted as a logger's readings (partly open)

**Found by** the tester of earlier import fixes, a model, on real peers.

**Symptom.** After 720 hourly readings, `--similar-rows skip` published 2 of 30 daily means. The fixer found that it also omitted all 30 rows of a list of visits, `date,site`.

**Cause.** A date agrees with any time of its day, and equals its midnight. Some reading usually equals the mean.

**Fix.** A table that loses its times keeps its rows per day. So the pairs are dropped if most join the only row of a day to one of at least 3 readings, in which one measurement varies. The first attempt still omitted 4 of 30 means, which equaled the reading at 00:00. Such a pair is now ambiguous too.

**Open.** The question remains for integers on both sides, 2 readings per day, or several varying numbers. Such a file can equal the rows of one numbered plot or one pair of coordinates without their times, which would be repeated silently. `known_issue_daily_means_of_integer_readings_are_similar` is expected to fail.

**Tests.** `daily_means_in_the_columns_of_a_logger_are_new`, `daily_row_is_not_the_reading_at_midnight`, `rows_of_one_site_without_their_times_are_no_daily_values`.

**Cost.** An extract of one reading per day, without times, is published as new. By arithmetic, about 100 B per compared row.
