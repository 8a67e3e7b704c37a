# A workbook's dates were published one day late

**Found by** the tester of the import fixes, a model, on real peers.

**Symptom.** 23:59:59.999 was published as the next day, and samples 10 ms apart got one time. As a lead: an amount with the currency format `"R"0` became the text `R12`.

**Cause.** The fix for [displayed formats](import-displayed-formats.md) rounded times within 50 ms of a minute, and took any letter before a digit for a code.

**Fix.** Both rules are undone. A stored number does not show whether its milliseconds are measured or a rounding error, nor a format whether its letter is a currency. Altering a correct value is worse than publishing the stored one.

That left two bugs of 0.2.0: `"P"0` published `12`, and a series of formulas could publish `23:59:59.999` for midnight.

**Second fix, for codes.** A letter [joined to](import-labeled-numbers.md) the start of the value is published as displayed, also with `General` and `@`, unless the format has a decimal point or a thousands separator, as the
currency formats that spreadsheets offer do. A hand-written `"R"0` gives `R12`: that is what the user sees, and a reader can remove a prefix, but cannot restore one.

**Second fix, for times.** One number does not show its origin, but its column does. The error of a series starts at 0 and changes by under 10 µs per row, whereas entered times change by whole milliseconds.
A fraction that continues the column's error, or is under 1 ms, is removed unless the format displays fractions.

| Rejected | Reason |
|---|---|
| Rounding only the results of formulas | Pasted values have the same error, and `=A1+0.01/86400` has real fractions. |
| Rounding all but whole milliseconds | A growing error passes through each whole millisecond. |

**Limit.** A series that was pasted as values and then sorted keeps errors of 1 ms and more, which take about 4,800 hourly steps by arithmetic. Such a column equals one of measured times.
`known_issue_sorted_time_series_keeps_its_rounding_error` is expected to fail.

**Tests.** `code_keeps_its_displayed_prefix`, `calculated_time_loses_its_rounding_error`, `measured_milliseconds_are_no_rounding_error`, `formatted_number_keeps_its_meaning`.

**Cost.** An amount in the format `"R"0` is text. A time with microseconds can be off by 1 ms instead of 0.5 ms. A workbook with such cells that 0.2.0 imported causes the question about similar rows.
