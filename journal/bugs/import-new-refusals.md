# Stricter imports garbled or refused ordinary files

**Found by.** The second import tester, a model, by comparing the fixes of dialects, timestamps and workbook cells with release 0.2.0.

| Symptom | Cause | Fix |
|---|---|---|
| Dates with the format `aaa`, `ggge`, `bbbb` or `WW` were published as those letters. | Unknown letters counted as a label. | Localized date codes and names of the general format are parsed. |
| `Time (hh:mm)` and `time,m,d,y` were refused as timestamps. | `mm` in a name meant the month, and `m` after a time the minute. | The other words of the name and the other columns decide. |
| `04:00Z` in a date beside the time `06:00+02:00` was refused. | The times were compared without their zones. | The instants are compared. |
| Formats that display `♂` or `✓` were refused. | Only letters and digits made a label. | Only blanks and masks such as `***` are refused. The symbol is published, where 0.2.0 published the number. |
| A trailing comma on some rows needed `--keep-lines` for each. | Any surplus cell was suspicious. | One is accepted if the types of the columns exclude a shift. |
| `Art;Länge, mm` above decimal commas caused a question. | Both separators split every row. | A comma with a space in the header, and only in numbers below it, is no separator. |
| `LICENSE-CC-BY.txt` or `photos.zip` beside a table caused a question. | Both counted as tables. | Creative Commons licenses and archives without a table do not. |
| `data/verbatim.txt` was published. | Its directory was compared too. | The file name suffices. |
| Black text on a hatch pattern counted as hidden. | The color of the lines counted as the background. | The pattern's background color is compared. |

**Tests.** In `import/tests/`: `workbook_cells.rs`, `timestamps/ambiguity.rs`, `tables/dialects.rs` and `archives/declarations.rs`.

**Remaining questions that 0.2.0 did not ask.** A trailing comma after two adjacent texts, which could be one text with a comma, and several trailing commas on only some rows. A remark such as `photos do not reveal the sex`, because removing the phrase would miss `do not reveal`. White text on a gradient, which calamine reports as no fill.

**Cost.** A nested archive beside a table is extracted to list its entries. No time was measured.
