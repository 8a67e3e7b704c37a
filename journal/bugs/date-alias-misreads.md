# `@date` swapped day and month, and took periods for single days

**Found by** two client testers, both models, on real processes of 69876ded.

| Symptom | Cause |
|---|---|
| A file of spring dates was imported on 5 November, and the rows of 11 April, May and June matched November. | A timestamp within a day of one reading confirmed it, also if it was the time of publication. |
| `2024-05-20 - 2024-06-30` and four other periods matched May. | A fast path accepted any text after an ISO date, and the slow one ignored the text after a time. |
| `2024-W18` ended on 30 April, `T0900/2130` in the year 2130, and month -9 was September. | Two parts meant a month, an end without a colon a year, and a minus sign a separator. |
| The EPSG code 4326 in `Datum` was a year. `--range Datum=` ignored the day-first rule. | The predicate did not know the field's name. |
| `05.06.2024` was 5 June although it was imported as month-first. | Periods excluded that order in queries only. |

**Fix.** Queries call the import's parser for the start and the end of a value, and a text with anything else has no date. A timestamp decides the order only if it is on the reading's day in some zone,
and evidently derived: a whole minute, or with the seconds of a time in any field, plus at most 1,000 µs for identical rows; or from before 2020, when nothing was published.

The first fix demanded the exact time of the value or of a time field, in a zone of whole quarter hours. The tester of that fix, a model, found 7 documented forms that lost their order, such as the time `14h23` and Amsterdam's offset of 1935.
The same tester found intervals such as `T10:00Z/P33D` whose end passed as a zone's name. Whole seconds alone were rejected as evidence, because other clients publish with such clocks.
On the swapped day, a time of publication still passes by chance: once in 60,000 if it has microseconds, and once in 60 if it has only seconds (arithmetic).
Storing the file's order in each record would be exact, but changes every payload, and helps no published one.
No reader can exclude that chance: `05/03/2024` at noon UTC on 3 May is both a time of publication and midnight in Auckland. Accepting other minutes only beside a matching time would need every form of time that the import reads, which the first fix lacked.

**Last fix.** No time of day is evidence, so that rule is deleted. Only a timestamp from before September 2020 still decides.
A later row of `--timestamp-column` with an ambiguous date is now an interval, as it always was without that option, and a filter counts it as unusable instead of guessing. That concerns 132 of a year's 365 days in a file with slashes (arithmetic). A date with periods has the day first, unless an import can have derived the timestamp from the other reading; then it is the interval too.

The client tester, a model, also found that `@date` lacked short Roman months in a column of their own, and the name `tag`. It reads both now. A Unix time has no local calendar, so it stays unusable, and the manual says so.

**Cost.** A date with trailing text, such as `2024-05-20 morning`, is now counted as unusable. Holders evaluate dates, so this is part of wire version 7.

**Tests.** `no_time_of_publication_decides_the_date_order`, `timestamp_from_before_the_first_publication_decides_the_date_order`, `range_on_datum_puts_the_day_first`, and 19 cases in `date_column_is_iso_8601_for_each_usual_spelling`.

## Regressions of those fixes

The import tester, a model, found three on real processes.

| Symptom | Fix |
|---|---|
| The volunteer guide's import of slash dates gave 20 of May's 31 days | A timestamp in the first millisecond of a reading in UTC decides. An import dates identical rows a microsecond apart. |
| An animal's `tag` was read as the day | It counts only beside `monat`. |
| The placeholder `x` was October | A Roman month is in upper case, and `X` needs a day. |

The tests are `timestamp_at_midnight_utc_decides_the_date_order` and 5 cases in `date_column_is_iso_8601_for_each_usual_spelling`.

**Open.** With a time or another zone, an imported date stays an interval: `known_issue_imported_slash_date_with_a_time_is_an_interval`. A client that rounds the time of publication down to midnight UTC swaps a date on the other of its days: `known_issue_publication_at_midnight_utc_decides_the_date_order`.
