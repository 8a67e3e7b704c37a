# Import by dataset and key

[import-ownership](import-ownership.md) has replaced the rules for adoption and for withheld rows. This replaces the similarity rules of [import-duplicates](import-duplicates.md), and simplifies the [cache](import-cache.md).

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

## The rules at 47e6cf01

### Dataset details

| Case | Rule |
|---|---|
| Equal rows | The file format, the order of columns, the case and punctuation of their names, blank cells and whitespace around values do not matter. |
| `--table` | The tables are part of the default name, as in `survey/Birds`. |
| Omitted rows | Those of `--skip-lines` are found again by their content. A changed total or footer needs only its new line. `--last-line` is reused only for an unchanged file. |
| Withheld rows | A dropped private row that loses its mark, as when a workbook is saved as CSV, is recognized by its key or its other cells. A file with rows of another dataset, or stdin, also stops at the rows that any import withheld. |
| Unknown options | An earlier release or another machine leaves none. Unless `--skip-lines` or `--last-line` is given, the import asks about new rows above the last published one, and about all new rows if the file is older than its records or `lumen imports` shows that it omitted lines. |
| `--private-rows include` | When reused, it covers only the published rows. A new private row causes a question. |
| `--private-columns include` | When reused, it covers only the private columns that it has published. Any other private value in a new row causes a question. |
| Nested JSON members | An unseen one stops the import only if the dataset drops a column. |
| A published row that is now marked private | The import says that it is public, and `--replace` withdraws it. It is recognized by its key, or by its cells without a mark. |
| Resemblance | The question compares a sample of the published rows with the new ones, ignoring names, case, date order, decimals and, in a dated row of 9 or more values, one other column. It can miss a copy, so pass `--dataset` for a renamed file that was also edited. |
| Stdin or a pipe, without `--dataset` | It has no dataset, so no option is reused, and it is compared with all of the author's rows. `--append` skips the question about resemblance. With it or `--key`, any published key counts. |
| Equal records without a dataset: from stdin, an earlier release or another machine | They join the dataset without a question if the file has a key, is an earlier file of that path with or without added rows, or is a Darwin Core Archive without new rows. So do over 2 dated rows, or an unchanged file of over 100, that are a whole earlier file or all of the author's rows. |

Datasets are not part of the key or of an exported backup. After `lumen key import`, give each file its options once more.

### Where published rows are found

A peer keeps every record that was written through it, so the comparison is usually local and works offline. An import also
searches the whole ring, and publishes nothing while a range is uncovered, if the author may have other records:

| Cause | Imports search the ring |
|---|---|
| `lumen key import` | Always |
| The data directory was restored from a file backup, was copied, or lacks the file `import-stamp-v1` | Until an import, other than a dry run, finds only the peer's own rows |
| The peer received a record with its author key from another peer, or a search found one | The same |
| The peer found a damaged record on its disk | The same, but at least until the peer restarts |
| A saved own record was lost to damage | Until that record is on the peer again |
| A pending record was lost or is unreadable | Until it returns or its loss is dismissed. While it is unreadable, new rows also need `--duplicate-check`. |

The search is a listing by author: it reads only the author's records, but asks holders all around the ring. To import
offline, restore those records to this peer, and then pass `--duplicate-check local`:

```sh
lumen export --author me --output mine.backup && lumen import mine.backup
```

A peer learns that its key was used elsewhere, or that its whole disk was reverted to a snapshot, only from a record in its own
slice. In those cases pass `--duplicate-check network` once. No check sees records that are still pending on another machine, or
an import that runs there at the same time.

The files `import-cache-*` in the data directory speed up small imports. They take 24 B per record, and can be deleted at any time.
`dataset-records-v1` takes as much, and says which dataset each record belongs to. `datasets-v1.json` has the options, and up to 130 B of hashes for each withheld row.

## The second attempt at 14,000 lines

The crate had 16,014 lines of Rust, 2,400 of them tests. It now has about 15,480, with the fixes below, so the aim is still missed.

| Change without an effect on any payload or question | Lines, estimated |
|---|--:|
| One `Comparison` instead of three structs, one listing of the author's records, and separate functions for a backup and for rows | −230 |
| One XML walker that passes the path, instead of three event loops with flags | −90 |
| Cache entries whose ID is masked by their digest, instead of blocks with a length and a hash. Damage then gives the ID of no record. | −65 |
| One enum for drop and include, one collector of example rows, and smaller duplicates | −200 |

I then replaced ten interpretations by questions or refusals, which saved about 300 lines and reached 15,150 (commit 0ea58eaf). All were restored.

| Deleted | What went wrong |
|---|---|
| Code prefixes, as in `"P"0`, in favor of `--cell-labels` | 0.2.0 published `P12`. The tester, a model, upgraded and repeated such an import: with a unit column beside it, no answer gave the earlier payloads, so every row was published again. |
| `./` in the path of a sheet | A workbook of the earlier fault scripts was refused. |
| Trailing separators in some rows | Spreadsheets save those, and the question comes once per row. |
| One JSON object with a list | A script that pipes one observation would stop. |
| Rounding errors of a series of times; extensions that repeat the core | They change payloads, or add rows, as the prefixes did. |
| Tables side by side, marks of a later table, units with decimal commas, a single column with an unusual name | They only ask more. But they would break released scripts without reaching the aim. |

My wrong guess was that a question is free. After a release, a reader's output is the identity of a published row, so an interpretation can go only if one answer reproduces every earlier payload of a file.
By my estimate, deleting all further candidates (conditional colors, headings, the inference of titles and of date parts, the statistics of record streams) would have ended near 14,000, with weaker protection of private data.

**The samples**, on 4 real peers, 5 alternating runs with a load of over 150 on 32 cores. The 15,814 payloads were equal in all. Medians in ms:

| File | First import: ab73845, 47e6cf01, now | Repeated |
|---|---|---|
| Butterflies | **214, 259, 258** | 132, 83, 88 |
| Bioblitz | 386, 248, 274 | 171, 122, 123 |
| Darwin Core Archive | 418, 205, 221 | 160, 94, 111 |
| GBIF download | 1,218, 673, 726 | 479, 351, 382 |
| Snails | 158, 105, 98 | 82, 51, 53 |

The butterflies are the first import into a new cluster, and their validation alone takes 22 ms instead of 17. The rest of that difference is not traced.
Of 254 generated variants of four samples, the previews (the count and the first 5 rows) differed only where a value or name was typed differently, and 18 were refused with their cause.
