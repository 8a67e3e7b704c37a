# What a dataset may withdraw, and what an import may publish

This replaces the rules for adoption and for withheld rows in [import-datasets](import-datasets.md).

## Problem

Testers found 12 ways in which plain use withdrew a valid record or published a withheld row. They had two roots. A guess, made to avoid a duplicate, also
gave the right to withdraw. And skipped, private and withdrawn rows had five lists with separate guards, of which each lacked a rule that another had.

## Records

| A record that | Is | `--replace` |
|---|---|---|
| Was signed for the dataset, or has equalled one of its rows | A member | Withdraws it, within its source |
| Only has the key of a new or private row, and comes from where other rows of the file do | Unproven | Asks |
| Was adopted by 0.3.0 | Unproven | Asks, if no row equals it |
| Has the dataset's columns, and appeared elsewhere since its last import | Unproven | Asks |
| Has the key of a row that has its own record | Another file's | Ignores it |

| Rejected | Why |
|---|---|
| Adopt the only record with the key and the same columns | Two years' files of one template both qualify. |
| Forget a key match after the import that saw it | The next import adopts no row, sees no relation, and publishes the key twice. So the dataset stores the unproven IDs. |
| An answer that adopts the unproven records | One flag would again withdraw another file. The question lists their IDs instead. |
| Prove the adoptions of 0.3.0 by their order in the log | Equal and claimed records are two ascending runs of digests, but no entry says where a run ends. |
| Trust the adoptions of a dataset without a key | The key may have been forgotten since. |

## Rows

`withheld-rows-v1` has 56 B for each row: its dataset, source and reason, the hashes of its cells in the file, of its published cells and of its key, and whether
the file should still have it. An entry is *located* if an omitted row has one of those hashes, one row for each entry. An entry that is not located causes a question if
it matches a new row, or if it is expected and there are any new rows.

| Question | Choice | Reason |
|---|---|---|
| Is a row that `--replace` withdrew expected? | No | Each correction would cause a question. It counts as missing once after the columns, the key or the spelling of all rows have changed. |
| Do another source's entries count? | If over half of the rows equal that source's records, and otherwise only for an equal row | A daily file must not ask about yesterday's private rows, but setting a source must not publish them. |
| Where is the answer about another dataset's entry? | In a copy of the entry | The original must still stop its own file. |
| Where is the answer about unknown withdrawals? | A sum of their hashes in the dataset | A list would take their number times that of the datasets. |
| Is a withdrawn record without a dataset expected in every file? | Yes, unless `lumen put`, stdin or 0.2.0 wrote it through this peer | Otherwise one withdrawn note would stop the first import of every later file. Those count for a file that shares rows with such records. |
| A hash of each cell? | No | Anyone with the directory could enumerate a coordinate, and it needs a threshold. |

Two wrong guesses. "No row equals a record" seemed to be a respelling, but a monthly file that `--replace` overwrites looks the same, so most rows must have successors too.
And applying the rule about changed columns to skipped rows asked for nothing: the hash of their cells in the file does not depend on options. An existing test showed that.

0.3.0 did not store whether a withdrawn row stayed in its file. The migration expects it in a dataset without a key, which costs one question, and relies on the key otherwise.

## The model test

Three files share their keys and columns. Each seed applies 80 steps: edits, deletions, returns, marks, skips, sorting, respelling, a dropped column, new sources, renames,
withdrawals by ID and by dataset, key restores, and imports of which a quarter store only some records. The model knows the observation behind each row and record. Its user
answers truthfully, but omits no row again unasked. It checks that no foreign record is withdrawn, no secret published and no row lost, and that a file that only grew causes no question.

CI runs 60 seeds. 2,000 pass, with `LUMEN_IMPORT_SEED_COUNT`. It found two needless questions in my first versions, and no leak. It leaves out the cases below.

I disabled 22 rules one at a time, and a test failed for each. The model test alone caught 6 of them.

## Cost

Real processes, 4 peers, 100,000 rows of which 1,000 are private. CPU seconds of the command in 3 alternating runs, both in the optimized dev profile, on a loaded machine:

| Import | 69876ded | Now |
|---|--:|--:|
| First | 3.54 to 3.62 | 3.41 to 3.74 |
| Repeated | 1.27 to 1.50 | 1.45 to 1.53 |
| `--replace` of one cell | 1.50 to 1.54 | 1.57 to 1.75 |
| Another file of 2 rows | 0.05 | 0.05 to 0.06 |

The page and the API run the same code, and were not timed. The five samples give the same 15,814 payloads, without a question.

The aim of fewer special cases is met only for the withheld rows. The comparison and the datasets grew by about 1,500 lines, for the migration and for the new questions.

## What stays open

| Case | Two histories that need opposite results |
|---|---|
| The withheld last rows of a file that is edited on a computer without its dataset | They look like appended rows. A public hash of them would let anyone enumerate their cells, and a question would stop every extended file. |
| A row that left the file and returns edited, without its key | It looks like a new observation. |
| A separate list under an old name that has all earlier rows | It has the bytes of an extension. |
| A copy under a new name in which every row is edited | It looks like other observations. One that only adds columns to the rows of another computer is now recognized. |
| Rows that a release before 0.3.0 garbled | No rule maps them to today's rows. Those that only lack a column, such as `coreid`, now cause a question. |
