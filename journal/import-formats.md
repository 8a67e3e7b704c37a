# Asking instead of interpreting

At ab73845 six kinds of file were published wrongly with exit 0 or refused for a false reason. Small invented files showed each.
One constraint shaped every fix: rows are compared exactly, so a cell must keep the text that earlier imports gave it, or the import must ask.
A better text without a question would publish a workbook's rows twice.

## Decisions

Only the chosen options were built.

| Problem | Rejected | Chosen |
|---|---|---|
| `000" B"` lost its suffix, because `00" g"` is a unit | A list of units, which `N` and `S` defeat. Always the displayed text, which changes the payloads of `7 g`. | `--cell-labels`, asked wherever text was dropped before. `drop` gives the earlier payloads. |
| Three readers of colors knew different colors | Asking about every theme color, which would make each blue word a private row | One resolver with the workbook's theme, and a distance of 32 per channel instead of equality. An unknown color counts as illegible. |
| Conditional formats had a parser for formulas that hide only zeros or repeats | More formulas | No formula is read. Such a column now causes a question. |
| Totals with an unknown label | More languages. The sum alone, which matches the counts 1, 2, 3. | The sum of at least 4 numbers, or of 2 in a row with fewer values, at the edge of a block; in a workbook also the formula or the table part |
| A sorted series of times kept its rounding errors | Rounding every time near a whole second, which changes measured milliseconds | One decision per column, from the scan that precedes the cells. It does not depend on the order. |
| An archive's header contradicts `meta.xml` | Requiring equal names: the guide's own example maps `Species` to `scientificName`, and the public sample maps `LINK` to `source` | Stop only if the header has the term elsewhere, or mostly other declared terms. Privacy uses both names. |
| UTF-8 under a declared legacy encoding | Detecting the encoding | Encode each row again and test it as UTF-8. A multibyte encoding needs every row to pass, since short texts do so by chance. |
| `dateFormat` gave only an order of day and month | A third and fourth order | Rewrite a matching date as ISO when it is read. Three fields of state went away. |
| Unknown parts of dates | Placeholders in each format | Parse twice, with 1 and 3 as substitutes. The fields that differ are unknown. |
| A latitude of 950.1 | `--keep-lines`, which JSON arrays lack and which a column in meters would need for every row | `--invalid-coordinates` |
| `informationWithheld` | Any value marks the row: many datasets say "see the metadata" in all rows | A value that mentions the location or its protection |

Specify's numeric `visibility` stays unrecognized. No source for its codes was found, and surveys use that name for kilometers.
eBird's `LOCALITY TYPE` of `P` is no mark, because eBird itself distributes those rows.

## Checks

With real processes, 2,340 generated combinations of a number format and a value were previewed by ab73845 and, with `--cell-labels drop`, by the new code.
The first version differed in 136, among them `"P"General` with 12.5 and `"<"0` with -3, although all unit tests passed.
Now 21 differ, only in a trailing space, as in `"P"@\ `.

The sums for totals first cost the sample with decimal commas 7% of its CPU time, because each number was parsed twice and copied. A plain loop over its digits replaced that.

## What did not work out

The readers were meant to become shorter, and did not. The remaining special cases either protect private data or accept files
that spreadsheets really save, such as trailing separators in some rows. A question there would come once per row.
Two more were replaced by questions: which characters explain the quotes in a tab-separated file, and whether a nested ZIP archive has a table.

## The rules at 47e6cf01

### Formats

The content decides the format, unless `--format` names one. `-` reads stdin. A file may be in gzip or in a ZIP archive.
Other content, such as GPX, XML, PDF, images, XLS, ODS, prose and a list of words under a title that is no usual column name, is refused by name.

| `--format` | Input |
|---|---|
| `csv` | A table separated by commas, semicolons, tabs or pipes. Titles above the header and blank rows are ignored, and short rows get empty cells. |
| `xlsx` | An Excel workbook, whose rows count as lines. Hidden sheets and sheets of notes are omitted. |
| `json` | An array of objects, also inside a wrapper such as an API response or GeoJSON. Each object is a payload, without its indentation. |
| `jsonl` | One JSON object per line. The line itself is the payload. |
| `dwca` | A zipped Darwin Core Archive. |
| `records` | A backup or record stream from `export`. Its records keep their authors and IDs, so options that change or select rows do not apply. If some are over 5 minutes in the future, or the file is cut between two records, the others are restored, and the exit code is 1. |

Text must be UTF-8, or UTF-16 with a byte order mark. Convert other encodings first, as with
`iconv -f windows-1252 -t utf-8`.

In a workbook, dates and times become ISO 8601, numbers keep up to 15 digits whatever is displayed, and percentages and leading zeros stay.
Codes such as `001-234` and `P12`, signs as in `<0.5`, and a word or symbol that a format displays in place of the value, are published as displayed.
Any other text that a format adds, as in `7 g`, `pH 7` or `007 B`, needs `--cell-labels include` or `drop`.
A formula gives its stored result, and a series of times loses its rounding errors. A cell that is merged across rows has its value in each of them, and the values that it covers are omitted.
These stop the import: a wrong checksum, a formula that was never calculated, and, in a row and column that is not omitted by name or number, a value
that its format hides, a date outside the years 1 to 9999, or a date in January or February 1900 from a program other than Excel or LibreOffice.

A Darwin Core Archive is read as its `meta.xml` says: names, defaults, separator, quotes, line terminator, encoding, header lines and date format.
The separator must be one character, and lines must end with LF, CRLF or CR. Files at a URL are not downloaded.
Each row of an extension is a record too, with the `coreid` of its core row and the extension's `rowType`.
GBIF's verbatim tables, and an extension whose every value is in its core rows, are omitted unless `--table` names them. `--core-only` omits all extensions.

The import stops if a file contradicts `meta.xml`: its header has a term at another index, or mostly the terms of another table; an index is beyond its last column;
an ignored line is an observation; its text is UTF-8 under another encoding; or it has undeclared quotes. A private name in the header counts whichever term the column has, if any.

### Private data

An import stops at private data until the option for its kind is `drop` or `include`. Neither option implies the other.

| Option | Found in | Examples |
|---|---|---|
| `--private-columns` | A column or JSON member, at any depth, whose name has a private mark | `private_latitude`, `Longitude (private)`, `Breite vertraulich` |
| | A column of contact details | `observer_email`, `Tel.`, `home address` |
| | An email address, a telephone number or a private value with its name, in any cell. `drop` removes only that cell. | `Ann <ann@example.org>`, `lat_private=50.1` |
| | A bare number of 8 to 15 digits in a column `cell`, or in a row with a label for it, unless its column is named as an ID, code or time | `phone,0470123456` |
| | A hidden column of a sheet, or one with a mark in a comment on its name, in a group name above it or in a skipped row directly below the header | |
| `--private-rows` | A flag | `geoprivacy` is `obscured`, `sensitive` or `protected` is `yes`, `public` or `visible` is `no`, `embargo` has a date. A spreadsheet's local booleans, such as `FALSO`, count too. |
| | A standard column of a collection database | Symbiota's `localitySecurity` or `recordSecurity` is not 0. Specify's `embargo*` or `visibilitySetBy` has a value, or its `visibility` names a group, or is 1 to 9 without a unit in its name or a weather column beside it. eBird's `locationPrivate` is true. Darwin Core's `accessRights` is restricted, or its `informationWithheld` or `dataGeneralizations` mentions the location or its protection. |
| | A mark in any cell | `private`, `nest - do not publish`, `sensitive=yes`, but not `private garden` |
| | A hidden or filtered row, a mark in a comment on one of its cells or outside the table, a marked title or sheet name, or a mark in the core row or in any of its extension rows, published or not | |
| | A mark in a heading, for the rows below it, or in a footer, for all rows, even if an option omits that line | |
| | A mark in a text box or print header of a sheet, a phrase such as `do not share` on a sheet of notes, or text that is under 2 points, close to the color of its background, or in an unknown color | |

A short row with a mark, such as `Status,confidential`, counts as a heading or footer. If it is an observation, name it in `--keep-lines`,
and its mark applies only to itself. A flag in a workbook counts by its stored value as well as by its displayed label. A column counts as hidden
if a conditional format or a color scale can make its text illegible under any condition but an error or a blank.

Marks are recognized in any case, with or without accents, in English and several other languages. A sensitive location that nothing
marks is published like any other, and so are observers' names. The import does not recognize other wordings, colors or symbols with a
meaning of your own, strikethrough, a shape that covers cells, or a mark in a file name or in another sheet's table. Digits and parts of a date that
a format rounds off are published. An extension that cannot be read to its end stops the import unless `--private-rows` is `include`.

### Timestamps

A record's timestamp is the network time at signing, unless `--timestamp-column` names one or several columns.

| Columns | Option |
|---|---|
| A date, with or without a time | `--timestamp-column eventDate` |
| A date and a time, and optionally a zone | `--timestamp-column Date,Time` |
| Parts of a date, and optionally `hour` and `minute` | `--timestamp-column year,month,day` |
| A nested JSON member | `--timestamp-column properties.date` |

Dates can be ISO 8601, `31/01/2024`, `1/31/2024`, `31.01.2024`, `2024/01/31`, `31 Jan 2024` or `31.I.2024`, each with an optional time and offset.
Years need four digits. A year, month, day or interval stands for its start, and so does a date with unknown parts, such as `1987-06-00`, `??/??/1987` or `198X`.
A row whose year is unknown, as in `0000-06-14`, has no date. Parts are ordered by their names if those are common, and otherwise as given.

| Cause | Option |
|---|---|
| No date shows whether the day or the month is first | `--date-order day-first` or `month-first` |
| Times have no offset, and are not UTC | `--time-zone America/Chicago` |
| Times have an abbreviation such as `CDT` | The same. The zone must use that abbreviation at that time. |
| A date contradicts an archive's `dateFormat` | `--date-order` |
| A time such as `06:00-08:00` could have an offset or be a range | A `--time-zone` with that offset. Write a range as `06:00/08:00`. |
| A local time occurs twice or never, because the clocks change | Add its offset in the file, or use `--skip-lines`. |
| A column has times such as `630` and such as `15` | None. Write them with four digits or a colon. |
| A row has no date | `--undated-rows skip` or `signing-time` |

An archive's extension row without a date gets the timestamp of its core row. Identical rows stay separate records: each repetition is
one microsecond later.
