# Old dates with times were repeated from LibreOffice's CSV

**Found by** the fourth clients tester, a model, on real peers.

**Symptom.** 133 of 300 rows from 1985 were published again, even with `--similar-rows skip`.

**Cause.** LibreOffice stores 15 digits, and truncates the result for display, so 20:00 becomes `19:59:59`. No whole second agreed with the next minute.

**Fix.** That is an [ambiguous reading](import-displayed-formats.md), which causes the question if most new rows have one.

**Limit.** `20:00:29` does not agree with `20:00:30`. Both state their second, and a row that differs in a stated value must not be skipped.

**Test.** A case of `table_with_ambiguous_displays_is_similar`.

**Cost.** One more reading for a sixtieth of the times.

**Open.** Other seconds than whole minutes are not recognized: `known_issue_time_displayed_one_second_early_is_new` is expected to fail.
