# Imports paired published rows with the wrong rows of a file

**Found by** the second clients tester, a model.

**Symptom.** On real peers, `--similar-rows skip` published up to 27 of 600 changed rows twice, and omitted observations that repeated a row of a site list
or had their count in another column. Some comparisons took quadratic time.

**Cause.** Each published row, in the order of record IDs, took the first row that agreed with it, even another record's only match. Equal rows repeated
one search, and a column with a single value, such as the year, was not indexed in a wide table.

**Fix.** Equal published rows share one search. Pairing runs in passes, from equal content to fragments, and starts with the rows that have the most cells.
The closest number wins. A row with both a cleared and a filled cell is new. A table whose rows each match several rows of the file is no evidence of a repeat.
The densest columns are always indexed.

**Limits.** Ties that were rounded to even have [their own fix](import-ties-rounded-to-even.md). A [site list](import-site-list.md) still pairs with a file that has at most two
observations per site. A new sparse matrix of 40,000 rows takes 11 s of CPU time (real processes, test profile).

**Tests.** `import_identity::row_pairing`. Rounding ties and the running time were checked only with the tester's reproductions.

**Cost.** By reading the code: the distinct published rows that have a match are held in memory, and each is searched up to eight times.
