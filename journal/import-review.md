# A review of the import by someone who did not write it

All figures are from real processes, on a machine with a load average of 60 to 100. All test files were written by a model.

## Rows of f7c349f without their link

f7c349f ignored `<coreId>`, so it published extension rows without `coreid`. The new reader adds it. That column counted as added only if no comparable
published row had it, so any other archive with `<coreid>` made the rows new. With one field and no `rowType`, the row also shared only half of its columns.

| Option | Problem |
|---|---|
| Leave `coreid` out of the approximate digest | Two archives with the same measurement for different core rows would be similar, and `skip` would lose one. |
| Take the shared columns only from rows whose texts the file has | Most IDs are numbers, which exclude nothing. |
| Compare the unlinked payload instead of the linked one | The question would be about equal rows, and neither of its answers publishes a second archive correctly. |
| Pair the leftover rows once more without `coreid` (chosen, and the only one built) | One more pass over an archive that has new rows. |

A pair is a similar row. If the archive has no other new row and the pairs are exact, they are skipped without a question.
Other changes of the reader publish nothing twice. A verbatim table is equal when selected. A row that was split at a carriage return is new, because
only its fragments are published; the other rows of its file cause a question, and so does a `--skip-lines` that f7c349f ignored.

## Selecting candidates by cells

The cache computed a key per row. The key depended on the shared columns and on serial dates, so the selection had its own fixed-point loop inside
the loop of passes, and a key function that both the cache and the digests had to use.

Now a record is a candidate if each of its texts and dates occurs in the same column of the file. That is a superset for any shared columns and
any rounding, so there is one scan, before the passes. It selects more if the file has all values of a record in different rows; the worst case is reading
every own record. With 16-bit hashes, a column of 100,000 distinct values would pass 78% of all records (arithmetic), so hashes have 32 bits, and numbers none.
The plan's nested loops became one function that removes pairs from two sorted lists, and rounding scales the number instead of editing its digits.

| | f7c349f | Before | After |
|---|--:|--:|--:|
| Lines of duplicate detection without tests | 1,580 | 1,700 | 1,565 |
| Cache for 200,000 rows with 7 texts and 3 numbers | 7.3 MB | 7.3 MB | 8.9 MB |

The last column includes about 30 lines for unlinked rows. What remains is documented behavior; these further cuts were rejected by reasoning:

| Cut | Cost |
|---|---|
| One cache file instead of 16 | One `put` would make the next import list all own IDs. |
| One precision per column instead of per group of rows | A precise file of the author would hide that another one was rounded. |
| Exact pass first, then only the leftovers from a temporary file | As much code, and more passes for a large new file. |

1,005 machine-made variants of 5 published extracts had the same count of new rows, or an error, before and after.

| CPU ms of the command against 200,000 own records, development build, ranges of 3 to 9 alternating runs | Before | After |
|---|--:|--:|
| 1 new row | 50 to 74 | 52 to 66 |
| 20,000 new rows | 843 to 955 | 717 to 775 |
| 50,000 rounded rows | 6,400 to 7,500 | 5,400 to 5,800 |
| The same 200,000 rows, with the slower search for marks below | 8,200 to 10,100 | 10,200 to 11,800 |

In release builds, the last case took 8,200 to 9,100 ms, against 8,800 to 11,900 ms at f7c349f.

## Private marks

Of about 330 new files with a private mark, contact details or no table, 205 were accepted. Names and values had separate vocabularies, so `riservato` marked a name
but no cell. Case folding covered only ASCII, so `PRIVÉ` passed, and so did `jürgen@müller.example` and `{"sensitive":true}` in a cell.

Now both use one vocabulary on normalized words. An explicit phrase counts anywhere; a word such as `private` counts in a cell only if its clause has nothing but words such as
`location`. A `name=value` pair in a cell is judged like a column. 24 of the same files are still accepted, such as `protected=yes`, `visible=no`, a column `cell`, a mark in the name of a
file, and a bare number beside a cell `phone`. Most of these are ordinary in other files.

The first vocabulary was too wide. 100 usual column names and 41 values showed `sensor_sensitivity`, `hide`, the county `Cache` and `not published` as needless questions, which are now tests.
`100 200 3000` and `012-345-6789` still count as telephone numbers.

A mark in an extension dropped only that extension row and published the core row with its coordinates, and a mark in an omitted table was not read.
Every extension is now scanned first, so a selected one is read twice.

Aho-Corasick and a scan for the shapes of addresses and numbers replace the two regular expressions. A file of 20 rows takes a median of 8.8 CPU-ms, against 8.2 at f7c349f
(41 runs, release). Validating 200,000 rows with 3 unique texts each takes 0.96 to 1.18 s, against 0.37 to 0.51 s at f7c349f, which searched no cell. That adds 4 µs to the 55 that a row's publication takes.

## Other findings

- `-5 m` and `5 m`, `1.5 m` and `15 m`, and the nested coordinates `[-4.5,51.2]` and `[4.5,51.2]` were similar, so `--similar-rows skip` lost a row.
- A letter in a sheet, a list of API pages and one-line manifests were published. A single JSON object is refused only if it has a member such as `version`, because one line of a sensor's log has no usual name either.
- 18 option sets on 5 formats, plain and in gzip, and variants of the 5 samples showed no ignored option and no misread.
- Not read: comments on the cells of a workbook, and marks on an omitted sheet of notes.

`protected=yes`, `hide=yes` and `visible=no` now ask too, since a needless question costs less than a published nest. The probe files were not rerun.
