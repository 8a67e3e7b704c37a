# Days and months were swapped in two kinds of file

**Found by** the importer tester, a model, and the tester who followed the others' leads, a model.

**Symptom.** `--timestamp-column Day/Month,Year --date-order day-first` dated `11/5` as 5 November. A workbook in which a spreadsheet had converted only the dates up to day 12 was published with those swapped.

**Cause.** The year was put first, which makes any date read from the year down. And ISO dates were accepted beside those of either order.

**Fix.** A month cell with several parts goes before the year, so the order applies. A sheet with dates as text whose date cells all have a day up to 12 is refused. Swapping them back was rejected: the published cells would differ from the sheet.
One date cell with a later day hides the damage.

**Tests.** `column_with_day_and_month_has_the_date_order`, `sheet_whose_dates_are_converted_only_up_to_day_12_is_refused`.

**Cost.** A small sheet that mixes both forms on purpose must be edited. `Month/Day` needs `--date-order` if no day exceeds 12.
