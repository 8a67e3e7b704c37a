# The import's last known faults, and its size

The README listed eight faults of the import after [datasets](import-datasets.md) and their [fault test](import-fault-test.md).
One script ran 12 triggers for them on 4 real peers, once with the earlier build and once with the fixes. Before, 11 exited with 0 and
one with a false 4. Now those 11 stop at a question, and the last exits with 0.

## One rule for each

| Fault | Rejected | Chosen |
|---|---|---|
| A mean or a short sum under an unknown label | Every last row that equals a sum, which asks about the counts 1, 2, 3. Any rounded mean, which a small count often equals. | All varying numbers of the row are sums or means, and one has two significant digits or the row has fewer values. A rounded mean needs more decimals than its column has. |
| Specify's numeric `visibility` | A list of its codes, for which no source was found. Requiring other Specify columns, which an export can omit. | A code from 1 to 9 is a mark, unless the name has a unit or the table has a weather column. |
| Nested coordinates | Checking members in the privacy filter, which sees no siblings | The one check of cells descends into JSON, and reads a GeoJSON position as a longitude and a latitude. |
| Color scales, and rules that refer to another sheet | Asking about every scale, although the usual ones are legible | One reader turns any conditional format into the looks that it can give a cell. It replaced the parser of the styles. |
| A first table of two columns as a title | More shapes of titles | A row is metadata only if every word of its label is known. `Plot A` is not. |
| Rows withheld on stdin | A dataset for stdin, which would change what it is compared with | All imports without a dataset share one list of withheld rows. |
| Rows withheld under unknown options | Asking about every new row once, which stops each extended file after the upgrade | Asking about the rows that the earlier import must have read: those above its last row, or all if the file is older than the records or the import log shows omitted lines. |
| An unmarked and edited private row | Comparing its cells, which is a similarity rule | The rule for omitted rows: if one is gone and there are new rows, ask. |
| A reused `--private-columns include` | Never reusing it, which asks each week about one email column | It covers the private columns that it has published, and no other value. |
| Exit code 4 for saved rows | Waiting for the earlier rows | The pending rows are counted once, at the end. |

Two first versions were wrong, and existing tests showed it. The latitudes 50.3, 50.1 and 50.2 ended in their mean, so an exact mean now needs three
numbers. And `--add-columns` or `--key` changed the digests of dropped rows, which then seemed gone, so a dropped row also keeps the hash of its cells in the file.

## What no import can know

| Case | Two files that need opposite results | Default |
|---|---|---|
| A summary with one digit, or a median or maximum, under an unknown label | `A,1`, `B,2`, `C,3` is three counts, or two and their total in a language that the import does not know. | It is published. Omitting it would lose an observation, and a question would stop every list whose last count equals an earlier one. |
| The last rows of an edited file, if another machine or a forgotten import of 0.2.0 withheld them | `A`, `B`, `C` with `C` omitted, and `A`, `B` with `C` appended later, leave the same records and the same file. | They are published, because an extended file must not cause a question. This is not the cautious choice, so the upgrade steps say to pass each file's options once more. |

## The hint

The 4 variants that were published again under a new name change one of 45 columns in every row. Tolerating one differing cell had been rejected, because the next
day's list differs in just that way. But there the differing cell is the date. So the hint now accepts one if the dates are equal and 8 other cells are too.

## Variants

Real processes. A script wrote 258 variants of the first 60 rows of four public files. 18 are refused with their line or cause: empty files, code fences, and rows
of totals or units. The other 240 were published and exported. Each has 60 rows, with the values of its reference or the edited text as typed.

| The 240, after their original | A question | No new row | Offered as new |
|---|--:|--:|--:|
| In the same dataset | 138 | 102 | 0 |
| Under a new name, before | 236 | 0 | 4 |
| Under a new name, now | 240 | 0 | 0 |

The 20 reproduction scripts of earlier testers pass. Four of them used `--similar-rows skip`, and ran with its upgrade step, `--key COLUMN --append`.

## Time

Real processes, release builds, 4 peers on an otherwise idle 32-core machine, ab73845 and the new build alternately 3 times. The files were imported twice each, in this
order, into one peer, from 2 s after the ring was complete. The 115,817 exported payloads were equal in all runs. Median and worst, in ms:

| File | Command, ab73845 | Now | Repeated | Now | HTTP API, ab73845 | Now | Repeated | Now |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Butterflies | 256; 257 | 240; 241 | 65; 79 | 51; 62 | 261; 264 | 233; 259 | 71; 84 | 62; 63 |
| Bioblitz | 388; 394 | 190; 209 | 174; 198 | 84; 85 | 450; 472 | 219; 254 | 206; 216 | 95; 103 |
| Darwin Core Archive | 427; 454 | 176; 184 | 153; 168 | 80; 83 | 462; 462 | 183; 194 | 182; 195 | 87; 98 |
| GBIF download | 1,249; 1,346 | 491; 501 | 506; 510 | 261; 272 | 1,488; 1,539 | 679; 722 | 690; 693 | 322; 344 |
| Snails | 157; 192 | 78; 88 | 76; 102 | 42; 45 | 181; 212 | 85; 97 | 88; 90 | 46; 46 |
| 3 invented rows | 810; 919 | 45; 53 | 206; 248 | 31; 37 | 859; 1,006 | 43; 50 | 218; 279 | 24; 27 |
| 100,000 random rows | 5,163; 5,226 | 1,961; 1,997 | 765; 773 | 606; 669 | 6,281; 6,636 | 3,253; 3,555 | 1,227; 1,437 | 996; 1,052 |

The Python client has no call that imports a file, so it has no column.

The worst gap was the first file, for which the similarity rules had nothing to compare. It was one batch, signed in full before its save began.
Batches now double from 256 KiB. On a busy machine and a tmpfs, 7 runs each, that took the median from 261 to 243 ms, against 223 for ab73845; the ranges overlap.

Without the pause of 2 s, that file took 946 ms against 237, on the busy machine. The import is not the cause: a single write to a ring that had just become complete
took 0.3 to 1.1 s against 35 to 40 ms, in 3 runs. I did not look for the cause, or fix it.

## Size

Lines of Rust in the crate, with its tests, formatted by `rustfmt` with its defaults:

| Step | Product | Tests | Total |
|---|--:|--:|--:|
| Start | 13,812 | 3,794 | 17,606 |
| The fixes above | 14,259 | 3,852 | 18,111 |
| Tests as tables of cases, one per line | 14,297 | 2,242 | 16,539 |
| One builder for questions, one resolver of ZIP paths, helpers for rows and word lists, `itertools` | 13,016 | 2,242 | 15,258 |

The aim of 14,000 is missed. The duplicate finder reported 9 pairs, 7 of them in tests, and none with shared logic. Formatting is not the cause either:
the densest layout that `rustfmt` has would save 370 more lines.

The remaining 1,250 would have to be behavior. By my estimate of each part, it would take all of these, and I built none:

| Replaced by a question | Lines | Who would be asked |
|---|--:|---|
| Whether a mark is in a heading, a footer or an observation | 300 | Any file with a short private row, and no option could drop only the marked rows |
| Resolving colors | 200 | Any workbook with a highlight, which would teach users to pass `--private-columns include` |
| The history of files without a dataset | 170 | Every repeated import from stdin or of an earlier release |
| Inferring the separator, the quotes and the header | 170 | Most files with decimal commas or a title |
| Telling JSON wrappers and prose from tables | 150 | Every file with one column, or JSON Lines with a nested list |
| Trailing separators, rounding errors of times, unusual paths in a workbook, and times in two columns | 250 | Files that spreadsheets and libraries really write |
