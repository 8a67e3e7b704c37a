# A workbook that was saved as CSV was published twice

**Found by** the third clients tester, a model.

**Symptom.** On real peers, rows with `Fri, May 17, 24`, `24-05-17`, `17-May`, `May-24`, `0630`, `02:30.0`, `17g`, `17 m²` or `-$3.25` were repeated.
The format `"P"0` published `12` for `P12`, and a series of formulas published `23:59:59.999` for midnight.

**Cause.** The comparison lacked these readings. A code needed two zeros in its format, and a date kept its rounding error.

**Fix.** The readings are added; a partial date is a rounded form of a date. The fixes for `"P"0` and for midnight were [undone and redone](import-altered-cell-values.md).

**Second fix.** `(3.25)` for -3.25, `1/2` for 0.5, and a date whose format omits its time were still repeated. In field data, parentheses mark doubt and `1/2` counts two sexes,
and a workbook's sample at midnight is a bare date that would match any later sample of its day. So these readings are ambiguous: they are paired last, and count only if most new rows
of the file, or most remaining rows of the published table, are paired. The import then asks.

**Third fix.** A date may lose its time while columns are added or removed, if one row has all columns of the other. At least 3 such pairs, and most of them, must be on days
of which over two thirds of the rows are paired on each side, which [unrelated tables](import-unrelated-tables.md) are not. On real peers, 0 of 15,532 rows are repeated instead of all. A Buddhist year also has its Gregorian reading.

**Open.** A file with only a part of each day's rows fails that test, and other calendars have no reading.
`known_issue_part_of_each_day_without_times_beside_an_added_column_is_new` and `known_issue_date_in_another_calendar_is_new` are expected to fail.

**Tests.** `date_without_its_time_beside_an_added_column_is_similar`, `date_in_the_buddhist_calendar_is_similar`, `only_other_spellings_of_a_value_agree_with_it`, `partial_dates_are_found_among_many_records`, `table_with_ambiguous_displays_is_similar`,
`later_samples_of_a_day_are_not_its_midnight_sample`, `dates_without_their_times_are_found_among_many_records`.

**Cost.** By arithmetic: 48 B per distinct date of the new rows, and a bare date is compared with each time of its day. So such a date is searched after the other cells. On real peers, 20,000 rows with 8,640 times per day still take up to 30 s. The import cache is rebuilt once, and selects records by day instead of minute.
