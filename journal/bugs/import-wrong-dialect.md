# An import published garbled rows after a wrong guess

**Found by** the import tester, a model. The clients tester, a model, found the dropped headers.

**Symptom.** Each of these exited with 0:

- A semicolon file with decimal commas was split at its commas, if it had two titles with a comma, cells with line breaks, or one stray quote.
- A tab-separated file kept quotes that enclosed its cells, or lost ditto marks and literal quotes.
- A row with an unquoted separator and a blank last cell had its values in the wrong columns.
- A header that started with `#` or lacked half of its names was dropped, and the first observation named the columns.
- UTF-32 was read as UTF-16. API pages became records if the first was empty. A zipped table named `rights_of_way.csv` was ignored.

**Cause.** Each guess took the best reading by one measure, such as the number of split rows, and never asked whether another one fits.

**Fix.**

- Every separator that splits many rows is a candidate, even with an unbalanced quote. One is chosen only if it excludes each other one, and not the reverse.
- Quotes between tabs are enclosing if they escape something or are used as a spreadsheet uses them, and literal if no quoting rule explains them. Otherwise the import asks.
- A row with more cells than the others, or with another separator, needs `--keep-lines` or `--skip-lines`.
- A line is dropped as a title only if more than its width shows that the header follows it.
- Every JSON row is checked for a wrapper. Apart from `readme*`, only exact names identify the metadata of a ZIP archive.

A first version counted a title such as "Bird ringing" as a column name, and refused 13% of the generated ordinary tables.

**Tests.** `import::tests::tables::dialects`, with `random_valid_tables_give_their_exact_rows_or_a_refusal`. That test showed that
`quotes_in_an_unquoted_tab_separated_file_stay_text` expected a guess for bytes with two valid readings, so that case expects a question.

**Cost.** In one longer run of the generator, 109 of 3,000 ordinary tables and 2,780 of 20,000 tables with unusual cells were refused, and none was misread.
Most of the inspected ordinary ones had a title directly above unfamiliar names, and no numbers. The separator and the header are still inferred from the first 100 rows.
