# An import without duplicates

Records cannot be deleted, and the default timestamp is the signing time, so signing a row twice makes two records.
Identical rows in one file are separate observations: a public butterfly file has 68 among 5,255.

## Where the knowledge of published rows lives

Only the last option was built; the others were rejected by reasoning.

| Option | Problem |
|---|---|
| A resume offset per file | Fails on a renamed, sorted or extended file. |
| A timestamp derived from the row | It is no longer the signing time. |
| A ledger of row hashes | A second log that must agree with the store after every crash, and that a restored key lacks. |
| A spool of signed batches, resent by the next import | Publishes part of a file whose import was canceled on purpose. |
| Compare with the author's stored records (chosen) | Must [find the records that can match](import-cache.md). |

The comparison has one race: a killed import's last request can be stored after the next import has listed the
records. Closing the connection cancels the handler, but not its disk job. Each import therefore starts a write
session, which waits for the old session's batches and refuses later ones.

With a timestamp column, identical rows would be identical records, so each repetition gets one more microsecond.
Counting the published copies is not enough to choose the next offset. Batches are concurrent, so copy 2 can be stored
without copy 1, and a count would sign copy 2 again and lose a row. The plan fills the unused offsets instead.

## Records that the peer does not have

The comparison was local unless the key had been imported. A peer restored from an older backup therefore published every later
row again, and so did the original peer of a key that was used elsewhere. The manual only warned of that. The first two options
were rejected by reasoning.

| Option | Problem |
|---|---|
| Always search the ring | Reads the whole archive, and fails offline. |
| Publish a numbered record per import, and look up the next number | Adds records that no user wrote, and fails offline. |
| A stamp file that contains its own inode number and creation time (chosen) | Misses a reverted disk image. A moved directory causes one needless search. |
| Invalidate the stamp when a replica has the own author key (also chosen) | Needs one of the records in the slice: certain in a small network, but 39% for 1,000 rows and 1/2,000 of the ring (arithmetic). |

Each import replaces the stamp. Otherwise a restore that overwrites files in place, or skips unchanged ones, would leave it valid.

## What counts as the same row

Values stay as typed, so a file that a spreadsheet has saved again has other payloads. Skipping approximate matches
silently could drop real rows, and publishing them is irreversible, so they stop the import with a question.

The test: import five extracts of public files, then dry-run 308 machine-made variants of them on a real cluster, and
count the variants with unchanged meaning whose rows were reported as new without an error.

| Approximate digest | Variants taken as new |
|---|---|
| Numbers by value, other text as a set of words (152dadb) | 28: added columns, decomposed accents, full-width characters, month names, time offsets and the 5 below |
| Also NFKC, parsed times, and only the columns that both sides have (66e0195) | 5: serial dates, three kinds of thousands separators, units typed into cells |

Treating rows that differ in any one cell as similar would catch more. It was not built, because two days of one
survey often differ only in the date.

Serial dates and thousands separators still republished whole files, so they are now recognized, as are two-digit years
and times of day. Reading every number as a possible date or `1,000` as both 1 and 1000 was rejected: the tag numbers
45293 and 45323, or the counts 1 and 1000, would be similar, and `--similar-rows skip` would lose one. A large number is
reinterpreted only in a column where the file or the published rows also have dates or numbers like `1,234`. That is
known only after a pass over both, so such a file costs a second pass. The 308 variants were not rerun; the unit tests
in `import/spelling.rs` cover these spellings.

## Equal rows in two files

Monday's and Tuesday's lists can both have `Heron,1`. The multiset comparison skipped Tuesday's, which lost an
observation. Only the last option was built.

| Option | Problem |
|---|---|
| Ask whenever a file has both new and published rows | Stops every extended file and every resumed import. |
| An option that publishes the equal rows again | Not idempotent: a repeated or resumed import adds further copies. |
| Add the file name to each payload | Changes the cells, publishes the name, and fails on a renamed file. |
| Keep one digest per imported file, and ask unless the published rows are such a file (chosen) | Also asks after a row was edited. |

Unlike the rejected ledger, this history never says that a row is published. Losing it causes a question, never a
duplicate. The answer `--source` goes into the payload, so that import is repeatable by the ordinary comparison.

That check ran only for files with a new row, and took any file that contains an earlier one as its next version. So Tuesday's list
was still skipped if it was a part of Monday's, equal to it, or a superset. A part now always causes the question. For the other two, the
history also has each file's path. Asking on every other path was rejected, because renaming a large file is common and its rows are not equal
by chance. The thresholds, 2 rows with dates and 100 without, are a judgment and not measured.

## Rounded numbers

A spreadsheet saves 51.123456789 as 51.12345679 and 123456789012345 as 1.23457E+14. Such a file was published again without a question. No
hash of one row can ignore rounding. Only the last option was built.

| Option | Problem |
|---|---|
| Hash every number at a fixed low precision | Misses the rows near a boundary, which `--similar-rows skip` would then publish twice. |
| One precision per column of each side | Another file, or one added row, with more decimals hides the rounding. |
| Compare the unmatched rows in pairs | Holds all numbers in memory, and is quadratic for a table of only numbers. |
| Group unmatched rows by their other cells, and round each group to the lower precision of its two sides (chosen) | A second pass if some group's precisions differ; 40 instead of 16 B per digest. |

On real processes, 2 million published rows with the latitude rounded from 6 to 3 decimals were all recognized. A program that rounds ties
to even, or rounds the binary value, differs on about half of the exact ties. Its other rows still raise the question, but `skip` publishes those.

Machine-made variants of three extracts then showed two faults, both fixed: the decimals of full-width digits were counted in bytes, and
clearing a whole column made every row new, although removing it did not.

## Archive extensions

An archive with extensions was refused unless they were omitted. That lost nothing silently, but the observations of a sampling event
archive are all in an extension. Nesting them in the core row's record would exceed the payload limit for large events, and one added
occurrence would republish the event. Copying the core cells into each extension row would make a measurement look like another
observation. So each extension row is its own record, with the archive's `coreid`. Those keys are unique only within one archive;
`--source` tells two archives apart.

## An own tokenizer

The `csv` crate accepts every input, so an unclosed quote merges all later rows into one cell. That would be published
as one record. The tokenizer here reports the line instead. Export still writes with the crate.

Tab-separated files are quoted by spreadsheets but not by GBIF. A cell such as `"big"` fits both, so the whole file is
read once for evidence, and a file with evidence for both styles is an error.

## Details of the comparison as built

A column counts as added only if no published row with mostly the same columns has it. An archive's extension row also resembles
a row without its `coreid`, as release 0.1.0 published it for `<coreId>`. If the archive has no other new row, it is skipped without a question.
Rounding is recognized as spreadsheets do it, with ties away from zero. Rows that differ only in numbers are compared at
one precision per column. Unless all dates of a column have one ISO form, they are similar if they differ only in seconds, the century,
or the order of day and month.

For a file with at most half as many rows as the peer has own records, the local comparison reads only the records whose texts and
dates all occur in the same columns of the file. So a table of only numbers is compared with all earlier rows of the same columns.

The import finds those records in the files `import-cache-*` of the data directory. They take 16 B per record and about 4 B per text or date, and
can be deleted at any time. After that, an upgrade or a change of the author key, the next such import reads every own record once.
