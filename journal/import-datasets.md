# Import by dataset and key

This replaces the similarity rules of [import-duplicates](import-duplicates.md), and simplifies the [cache](import-cache.md).

## Problem

About 5,000 lines guessed whether a row that differs from every published one was one of them, respelled. The README listed nine ways in which
they omitted or repeated rows, and most `bugs/import-*` entries are fixes that caused the next fault. The guess had no ground truth: `17` beside
`17.3` is a rounding in one file and a second reading in another. An import also forgot what the volunteer had kept back, so next week's
file published the dropped column.

Every respelling has one exact signature: the file gains a row and loses a published one. Seeing that needs only the set of records that belong
to the file. That set is a dataset.

## Which records a dataset has

Only the last option was built; the others were rejected by reasoning.

| Option | Problem |
|---|---|
| The dataset's name in each payload | Changes payloads, and publishes file names. |
| A stored digest per row | Says that a row is published, so it must agree with the store after every crash. Freezes the hash function. |
| Record IDs, written after each batch | A kill between the two leaves records without a dataset. |
| Record IDs, fsynced before each batch, and intersected with the records that exist (chosen) | 24 B per record, and one fsync per 2 MiB. |

An entry without a record is harmless, with one exception. With a timestamp column, another dataset can later sign the same bytes, and the stale entry then
claims that record. A record is signed only while it does not exist, so a later signing voids the earlier entries.

The entries also name their import. That gives the true count of an interrupted import: the peer counts those in its index. The importing process could
not know it, because up to 4 batches are stored long before they are saved. Real processes: 39,179 reported and stored, after a SIGKILL during 500,000 rows.

I first stored the options in a state file. The importing process can open those only read-only, so they are in a JSON file that it replaces atomically.

## Decisions within the rule

| Question | Choice | Reason |
|---|---|---|
| Does `--append` forgive the lacking rows for later imports? | No | A row that is deleted in one week and returns respelled in the next would be repeated with exit 0. The price is a question on each later extension. |
| How is an omitted row remembered? | By its content; a first pass finds its present line | Numbers shift. The readers use line numbers to find the header, so the second pass gets ordinary options. |
| An omitted row is gone, and there are new rows | Its own question, which `--append` does not answer | Matching by key would keep omitting a malformed row that the user has corrected. Trusting `--append` would leak an edited secret. |
| `--last-line` for a changed file | A question | The old number omits appended rows, and no number publishes the tail. |
| An equal row in another dataset, once this one has records | `--keep-equal-rows` instead of `--source` | A source changes every payload, so it would republish the whole dataset. |
| Two sheets of one workbook | The default name includes `--table` | Otherwise a sheet that contains the other counts as its extension. |
| Keys of records without a dataset | They count only if the file also equals some such records, or after an answer | Unrelated files number their rows from 1. |
| Stdin and earlier imports | The file history of the earlier design stays | Without it, either each repetition asks, or Tuesday's `Heron,1` is skipped as Monday's. |

My first version let the hint below select the records whose keys count. A second day's list with the same numbers and sites then gave "0 new" with exit 0: the
hint had decided. I found that by reading, and it now only asks.

## The hint

A re-saved copy under a new name is a new dataset, and no exact rule sees it. The hint (146 lines) compares the new rows with 8 records of each of 64 recent datasets
and 256 of all. It ignores column names, case, the order of a date's parts and most decimals.

Real processes, dry runs: the first 60 rows of four public files were published, and a script wrote 258 variants, of which 240 are readable.

| Variants imported as | A question | No new row | Offered as new |
|---|--:|--:|--:|
| The same dataset | 56 | 184 | 0 |
| A new name, with the hint comparing cells only | 223 | 0 | 17 |
| A new name, also accepting the same key with two thirds of the cells (chosen) | 236 | 0 | 4 |

The 4 change one column of every row in a file without a key. Tolerating one differing cell would catch them, but the next day's list of a survey differs in just
that way. Those of the 184 that change a value have a key, and are reported as changed.

## The property test

100 seeded sequences of 40 steps add, shuffle, respell and delete rows, publish equal rows in other datasets, and store a random part of each import's records.
They run the real validation, comparison, signing and files, over a list in place of a peer. It passed at once, so I removed one rule at a time:

| Without | First failing seed |
|---|--:|
| The question about an omitted row that is gone | 0 |
| Filling the gaps in timestamp offsets | 2 |
| The stop for new and lacking rows | 4 |
| Voiding stale entries | 58 |

## Cost

Real processes, release builds, 4 peers, old and new alternately 7 times, on a machine with a load of 45 to 58 on 32 cores. Median and worst, in ms. The files were
imported in this order into one peer, and the 15,814 exported payloads were equal in every run.

| File | Rows | First import, ab73845 | Now | Repeated, ab73845 | Now |
|---|--:|--:|--:|--:|--:|
| Butterflies | 5,255 | 519; 849 | 567; 665 | 305; 377 | 235; 288 |
| Bioblitz | 2,557 | 657; 1,048 | 472; 589 | 445; 544 | 232; 368 |
| Darwin Core Archive | 1,534 | 731; 1,243 | 478; 504 | 341; 713 | 241; 280 |
| GBIF download | 6,278 | 1,983; 2,352 | 1,030; 1,359 | 835; 1,109 | 569; 756 |
| Snails | 190 | 385; 434 | 299; 342 | 205; 258 | 179; 218 |

One offline peer with 500,000 pending rows, 3 dry runs each:

| File | ab73845 | Now |
|---|---|---|
| All rows again | 5.9 to 6.3 CPU-s, 102 to 108 MiB | 4.0 to 4.9 CPU-s, 160 MiB |
| One row under a new name | 0.04 to 0.05 CPU-s | 0.13 to 0.15 CPU-s; 1.3 once, to repair the cache after the SIGKILL |

That run listed all pending IDs, which an import without a matching record now skips. An import reads every record of its own dataset, so a small `--append` to a large one is no longer cheap.

The comparison shrank from 5,440 lines to 2,500, datasets included. The crate has about 17,500 lines with its tests, and misses the aim of 14,000: the file readers
and their tests are 11,000 of them.
