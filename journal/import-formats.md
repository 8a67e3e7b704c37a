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
