# Publishing what the user meant

At f7c349f an import published letters and GPX files line by line, ignored `--skip-lines` for JSON Lines, published rows with `geoprivacy=private`,
and skipped a row whose columns `♂` and `♀` had swapped values. Small invented files showed each fault.

## Decisions

Only the chosen options were built, unless figures are given.

| Problem | Rejected | Chosen |
|---|---|---|
| Options were ignored for some formats | A check in each reader, which the next option would miss | One table of options and formats, behind an exhaustive pattern. A line, table or column that matches nothing is an error too. |
| The page parsed error messages | One error type per question | One `Question` whose choices are changes to the options |
| Private rows | `--private-columns include` implies them: consent for an email column would publish a nest | A separate option. Marks are read before columns are dropped, or `drop` would remove the flag and publish its row. |
| Contact details in a remark | Drop the column: a later row would change all earlier payloads | Drop the cell. The comparison ignores such cells, so the row is not published twice. |
| Names that differ in symbols | Exact names: breaks the documented independence of case and punctuation | Remove only separators. The history keeps its old key, so files of f7c349f cause no question. |
| gzip | Decompress in each of up to 7 passes | One temporary file, whose first 8 KiB are checked before the rest is copied |
| XLSX | calamine alone, which reports neither hidden rows and columns nor formulas without a result | calamine's streaming cell reader, after a scan of the XML that also bounds each token |
| JSON arrays | Parse the document in memory | A serde visitor that holds one item, behind a reader with a byte budget |
| A header that resembles its values | Only a note: an import without a preview loses the row | A note in the preview, and a question at publication |

## What further files showed

After the first 25 files passed, a model wrote about 50 more in the style of iNaturalist, eBird and GBIF exports, workbooks from two
writers, other languages and other text. About 15 were misread silently: Python and SQL source, a letter with one comma per line, headings between rows,
two tables side by side, JSON keyed by ID, `ИТОГО`, `Donnée cachée`, a skipped second header with `private`, and cells in the format `;;;`.
Reading the code then found that `year,startDayOfYear` made the day a month, and that `--header-line` hid a title `Confidential`.

About 430 machine-made variants of 7 extracts, in CSV, TSV, XLSX, JSON and JSON Lines, gave no silent misread of the row count, the first 5 rows or their timestamps.
They showed that a sheet of notes should cause no question. Against a peer whose rows f7c349f had published, all 5 public sample files had 0 new rows.
The whole bioblitz file with reversed columns had its last row taken for a footer, since it starts with `source:`; a note now has at most 4 values.
Of 400 random selections of the samples' rows and columns, none was then refused, and one got a needless question about its header.

Still published: a one-word title above short lines, such as a shopping list, which is a valid table of one column. A [review](import-review.md) fixed that.

## Speed

Real processes on a machine with a load average of about 90, old and new alternating. The figures are CPU seconds of the command, as ranges of 3 runs
(15 for 20 rows, 9 for one row). Rows have 22 columns. The first table is a dry run without a peer.

| 200,000 rows | f7c349f | New, before the cache of public cells | New |
|---|---|---|---|
| CSV | 0.88 to 0.92; in the later series 1.28 to 1.60 | 1.15 to 1.58 | 1.14 to 1.31 |
| TSV | 1.27 to 1.35; 1.42 to 2.07 | 1.39 to 2.05 | 1.11 to 1.71 |
| JSON Lines | 1.40 to 2.20; 1.39 to 2.23 | 1.58 to 2.33 | 1.58 to 1.79 |
| Darwin Core Archive | 0.84 to 1.40; 1.03 to 1.24 | 1.08 to 1.16 | 0.75 to 0.92 |
| gzip, JSON array, XLSX | | | 1.3 to 1.6; 3.0 to 3.5; 5.2 to 5.8 |

Two regular expressions per cell took a third of the profile. Most cells repeat, so a table of 4,096 hashes of cells without findings skips them; that and a
cheap test before each expression were not measured separately. Peak memory is 19 MiB, against 15 MiB, and 41 MiB for XLSX.
A file of 20 rows takes 10 to 17 ms instead of 7 to 10, in every format. Compiling the expressions is half of the added instructions.

| With 4 peers on tmpfs | f7c349f: CPU, wall | New: CPU, wall |
|---|---|---|
| 200,000 rows | 14.5 to 16.2 s, 8.8 to 13.8 s | 16.0 to 17.9 s, 8.0 to 12.8 s |
| The same again | 9.9 to 12.1 s, 5.4 to 7.3 s | 9.8 to 10.7 s, 5.3 to 5.7 s |
| One further row | 79 to 98 ms, 44 to 173 ms | 77 to 104 ms, 51 to 109 ms |

In a development build, 10 GiB of NUL bytes in gzip were refused in 0.01 s, and 10 GiB of letters in 7.7 s, both in 13 MiB.

## The duplicate check did not shrink

The cache's outlines and the digests had separate code that a property test kept in agreement. Both now derive from one `ComparableRow` and one key function, and
one loop replaces three hand-written passes. But exact ISO dates, symbols, private cells and uploads added more: 1,580 lines without tests became about 1,700.

Two larger cuts were rejected by reasoning. Comparing leftover rows in pairs needs no passes, but is quadratic: 1.6e10 pairs for a million rows of 60 species
on each side (arithmetic). Keys without dates need no knowledge of the other side, but then a file of 1,000 rows reads nearly every own record.

One weakness remains. An added column counts as added only if no comparable published row has it. So an archive with `<coreId>`, whose extension rows f7c349f published without
their link, gets them published again with it if the author has another archive with similar extension columns. The first fixture for the upgrade test hit this by accident.
The [review](import-review.md) fixed it.
