# A workbook that was saved as CSV was published twice (partly open)

**Found by** the third clients tester, a model.

**Symptom.** On real peers, rows with `Fri, May 17, 24`, `24-05-17`, `17-May`, `May-24`, `0630`, `02:30.0`, `17g`, `17 m²` or `-$3.25` were repeated.
The format `"P"0` published `12` for `P12`, and a series of formulas published `23:59:59.999` for midnight.

**Cause.** The comparison lacked these readings. A code needed two zeros in its format, and a date kept its rounding error.

**Fix.** The readings are added; a partial date is a rounded form of a date. The fixes for `"P"0` and for midnight were [undone](bug-import-altered-cell-values.md).

**Open.** `(3.25)` for -3.25, `1/2` for 0.5, and a date whose format omits its time. In field data, parentheses mark doubt and `1/2` counts two sexes, and a date would match every
observation of its day. With those readings, `--similar-rows skip` would omit distinct rows. They were not tried.

**Tests.** `only_other_spellings_of_a_value_agree_with_it`, `partial_dates_are_found_among_many_records`, `formatted_number_keeps_its_meaning`.
`known_issue_ambiguous_display_of_a_value_is_another_value` is expected to fail.

**Cost.** By arithmetic: 32 B per distinct date of the new rows. The import cache is rebuilt once.
