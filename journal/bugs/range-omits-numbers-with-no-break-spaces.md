# A range omitted numbers with a no-break space

**Found by** the API tester, a model, on real processes. In a CSV file that LibreOffice saved in French, `--range count=500..` found 1 of 4 records, and `count:integer` was null from 1,000 on.

**Cause.** The only space among the thousands separators was U+0020. Equality worked, because it normalizes the text first.

**Fix.** The no-break, figure, thin and narrow no-break spaces separate groups too. A holder of 0.2.0 would still omit these records, so it gets the filter without its numeric conditions, which the reader applies.

**Test.** `typographic_spaces_group_digits`, `filter_without_ranges_keeps_its_other_conditions`.

**Cost.** By reading the code: during an upgrade, holders of 0.2.0 send records that a numeric condition excludes, at most all of them. A reader of 0.2.0 discards a newer page with such a number.
