# Corrections, and the right, current set

[Retractions](retractions.md) has the record and the store. This entry is about what users touch. All figures are from real processes on a tmpfs, with 5 peers,
on a 32-core machine whose load average was 70 to 130. Only ratios within one run mean much.

## Dates

A query for May 2024 had returned 179 of 424 observations with exit 0, because of other column names and because `--since` compares the time of publication.

| Question | Chosen | Rejected |
|---|---|---|
| Where `@date` is computed | One member that is added to the parsed payload, so filters and columns needed no second path. The import's date parser moved to `lumen-query`. | A list of aliases, as for `@species`: `year`, `month` and `day` are three members. |
| `2024` in a query for May | Counted as having no usable value | Its start, as for a timestamp: it would match January, wrongly. |
| `03/05/2024` | The reading that the record's timestamp confirms; otherwise the interval between both | Day first: silently wrong for American files. |
| No date column | Counted | The timestamp: that was the original fault. |

The first version left 174 of the 190 rows of a Dutch sample file undecided for February 2020. A column `Datum` now has the day first.

## Counting missing values

Holders filter, so the reader never sees a record that lacks a field. Each page carries one count per condition.

| Option | Result |
|---|---|
| Add the counts of all pages of a step | Counts a record once per holder that rereads it. |
| Send the ID of each lacking record | Exact, but 16 B per record that does not match (arithmetic): 4% of the archive, against a target of 2% for the whole query. |
| The first holder's count, plus the largest count among the others' differences (chosen) | Never too high, and exact if one store has every record of the step. 15 exports directly after an import into 16 peers with replication 5 were all exact. |

A count has no positions, so a step that ends before its count does is repeated up to that end. The API repeats a page whose columns are too large, which replaced the code that cut it.

## Formats

The archive has tabs and no quotes. Line breaks become spaces, and the original is in `dynamicProperties`. An apostrophe before `=` was rejected there: the archive's readers would keep it as data.
python-dwca-reader and GDAL 3.12 each opened all 15,815 records of the five sample files and of one row with quotes, a formula and a line break. GDAL found a point for each.

`--from-manifest` reads by ID if the archive has over 20 times as many records, and otherwise repeats the walk and reads only what that lacks. The factor is an estimate, not a measurement.

## `--replace`

Corrections are stored before their retractions. In the other order, an interruption would lose rows for a while, and a record without a timestamp column gets another ID when it is signed again, so
the retraction would name a record that never exists. The price: after an interruption, a correction looks like any published row. The dataset therefore keeps the tags of its unfinished replacements.

The link is only in the retraction. A field in the correction would change the row's digest and its columns in every export.

| Case | Rule | Reason |
|---|---|---|
| No key | Pair rows that differ in at most 3 cells, through an index of cells that at most 32 lacking rows share | Comparing all pairs is quadratic. A wrong pair only misnames a successor. |
| A withdrawn row is in a later file | Ask, by stored hashes | `lumen withdraw` leaves the row in the user's file, so the next import would publish the orchid again. |
| It is to be published again | Avoid the timestamps of all own retractions | The same bytes are refused for ever. Finding the exact collision would need a signature per row before the plan. |
| The record is also in an earlier dataset | It stays | Otherwise withdrawing a mistaken copy would withdraw the original. |

The property test found that a correction of one of several identical rows got no successor: only records whose digest the file lacked were compared. Reading the code then showed that a plain import after an
interrupted replacement ignored the remaining predecessors, and cleared the problem in the status.

On 8 peers, 8 rounds changed half of 30,000 rows without a key and deleted 50. They had 22 SIGKILLs of the command, 2 of the peer, and one round while paused. After each, a copy kept by `--cursor` equalled the file,
and all 119,088 corrections were named as the right successor.

**Other copies on the author's disk.** The import log kept the text of each error, and questions quote rows. It and the upload are erased before the first retraction. The caches and the history have only hashes.

## Cursors

Any key can sign a retraction, so a cursor must not report one on sight.

| Option | Result |
|---|---|
| Keep each record's author in the cursor | Triples the file, and changes its format. |
| Read each target by ID | One quorum per withdrawal. |
| List the targets' range again without them (chosen) | 1.0 s becomes 1.3 s for 100,000 retractions; 3 runs each. |

The cursor keeps both the retraction and its target. With only the retraction, a holder that lacks it would list the target as new. The price is one sketch cell per withdrawal in each later run.

## Times

| Command | 1,000 records | 1 million | Beside | Ratio at 1 million |
|---|---|---|---|---|
| `dwca`, `geojson` | 69, 62 ms | 5.3, 4.4 s | `csv`: 56 ms, 4.0 s | 1.3, 1.1 |
| `--manifest`, `--from-manifest` | 78, 56 ms | 5.8, 4.8 s | The same | 1.4, 1.2 |
| `--range @date` | 40 ms | 18 s | `--area`: 40 ms, 12 s | 1.5 |
| `--replace` of 1%, without a key | 50 ms | 12 s | Repeated import: 30 ms, 8.1 s | 1.5 |
| `--replace` of every row | 230 ms | 116 s | Import: 150 ms, 37 s | **3.2** |
| Withdrawal of a dataset, from Python through HTTP | 100 ms | 50 s | Import: 110 ms, 33 s | 1.5 |
| `--cursor` after 1% | 40 ms | 1.1 s | First run: 50 ms, 4.3 s | 0.2 |
| `--cursor` after everything is withdrawn | 50 ms | 17 s | The same | **4.1** |
| `read_table` after that | 90 ms | 58 s | First run: 290 ms, 15 s | **4.0** |

Each is one run. Three runs with 100,000 rows gave 2.2 to 2.4 for replacing every row, and 0.9 to 1.1 for a withdrawal. Replacing every row saves two records per row, so 2 is its floor.

The first listing after 100,000 withdrawals waits for 2 to 9 s without using the CPU, also without a cursor. The wrong guess was the second listing above: the wait is the same without it. A trace shows one step per second for about 4 s, and then 60 to 80.
That is the pace at which load control admits listings after congestion, but no run without that control has confirmed the cause.

## Three wrong answers, and the slow export

This supersedes the rule for counting above, the cost of cursors, and the times in bold.

**Missing values.** The largest count among the holders was 800 where 1,200 records lacked the field, if each of 6 voters had two of three sets (simulation). Counts cannot be united, and IDs can.
So the first store still sends only a sum, and every other store lists the IDs of the lacking records that it reads. Usually those are just the few that the first one lacks.
If it had to read all, or delivers a retraction, the step is repeated with a list from the first store too. While the holders agree, no ID is sent.
The same test showed that the count could be too high, by a record whose retraction the first store had missed. My first fix accepted any retraction with the record's author tag.
The tester, a model, lowered the count with retractions that have a wrong timestamp. Only matched ones count now.

**An abandoned `--replace`.** The hashes of withdrawn rows are durable before the retractions, and were one set. Removing the hashes of rows that are still published would also forget a withdrawn twin.
So each entry names its record (24 B instead of 16), and is ignored while that record is published.

**A later dataset.** The plans of `withdraw --dataset` and of `--replace` name each other dataset that loses records. Keeping those records instead would let a copy protect a mistaken original.

**The export after withdrawals** had three causes.

| Cause | Change | Evidence |
|---|---|---|
| A cursor keeps its erased records, so no voter's digest matched, and each got ever larger sketches | The first store names the known IDs that it lacks, and the digest omits them. A lie can only cause a mismatch. | Simulation, 6,000 erased IDs among 8,000, 16 peers: 890 kB on the wire before, under 383 kB now |
| The own store got at most 4,096 IDs per step, like a remote one, and each step listed the rest of its range again | It gets the whole list | Real processes, a run without news: 2.0 to 3.0 s at 200,000 rows before, 0.55 s at 1 million after |
| Listings reacted to the decaying peak of all delays. Below half speed, a step returns less than its token, so they took one step per second for up to 11 s (arithmetic). | The peak counts only if a listing ran during it; otherwise the present delay does | With the first change, the export after a withdrawal of 200,000 fell from 7 to 13 s to 2.6 to 3.3 s. Their separate gains were not measured. |

Without any peak, listings congested their own link: `listings_yield_to_writes` had write times of up to 3 s.

**Replacing every row** saves two records per row, and compares first. Retractions now go in ID order (12.0 s against 14.7 to 16.9 s at 200,000 rows, one run against three), a batch of only retractions builds no set of them,
and corrections are paired through a hash map instead of binary searches. Timestamp order, which reads the log sequentially, was no faster on a tmpfs.

Real processes, 5 peers on a tmpfs, at a high priority beside a load average of 60 to 400. The 1,000 rows are the median of 3 runs. The million is one run,
and in parentheses an earlier one, which lacked the hash map and the peak during listings.

| Command | 1,000 rows, ms | 1 million, s | Beside | Ratios |
|---|--:|--:|---|---|
| `dwca`, `geojson` | 58, 50 | 4.4, 3.3 | `csv`: 52 ms, 3.5 s | 1.1, 1.0; 1.3, 1.0 |
| `--manifest`, `--from-manifest` | 56, 55 | 4.3, 3.4 | The same | 1.1, 1.1; 1.2, 1.0 |
| `--range @date` | 31 | 3.9 | `--area`: 37 ms, 2.5 s | 0.8; 1.6 |
| `--replace` of 1% | 72 | 10.5 | Repeated import: 41 ms, 7.4 s | 1.8; 1.4 |
| `--replace` of every row | 223 | 65 (70) | Import: 130 ms, 27 (36) s | 1.7; **2.4** (2.0) |
| `withdraw --dataset` | 127 | 30 (36) | The same | 1.0; 1.1 (1.0) |
| `--cursor` after 1% | 30 | 0.4 | First run: 47 ms, 3.9 (4.9) s | 0.6; 0.1 |
| `--cursor` after replacing every row | 50 | 8.2 (9.4) | The same | 1.1; **2.1** (1.9) |
| `--cursor` after everything is withdrawn | 34 | 3.3 (5.0) | The same | 0.7; 0.8 (1.0) |

What stands in the way of 2: a replacement is an import (27 s), a withdrawal (30 s) and a comparison (13 s as a dry run, with the validation that the import has too), one after another.
The export after it carries 2 million records. Python's `read_table` was not measured again.
