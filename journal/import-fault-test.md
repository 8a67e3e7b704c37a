# Fault test of datasets and write statuses

The import tester, a model that wrote none of [datasets](import-datasets.md), read the code behind each promise and aimed a fault at it.
All figures come from real processes of a dev build on a busy 32-core machine. Each scenario ran once.

## What held

| Fault | Result |
|---|---|
| A file with identical rows grows to 120,000 rows in 8 imports. In each, the command or the peer is killed once records are stored. With and without `--timestamp-column`. | The last import leaves exactly the file's rows, without the dropped column. |
| 60,000 rows are imported at the start of a partition of 8 peers into 4 and 4. The author is then killed. | Exit 4 after 33 s, and after 0.5 s when repeated. All rows are saved 12 s after the heal, once each. |
| An isolated author with 20 saved and 20 pending writes is killed. Its log gets 25 flipped bytes (also without the snapshot and `writes.ids`, and without `log.end` too), is cut in half, or is removed. | No pending write is `saved` before the heal, and no saved write is 404. A destroyed pending write becomes `lost`, or 500 without its ID. |
| The page's API uploads an extended file that the command imported with a dropped column and an omitted row. | Both stay withheld. |
| Files that ab73845 imported are repeated after the upgrade, and on another peer after `key import`. | No row is repeated. After `key import`, a file without a key can need `--skip-equal-rows`. |

The kills found nothing, because only the records say what is published. Every find came from what a dataset fails to remember.

## What failed

Each wrong import exited with 0.

| Trigger | Wrong result | Control | Now |
|---|---|---|---|
| After `--private-rows drop`, the flag column is removed, or a workbook with a hidden row is saved as CSV | The private row is published | Withheld while the flag stays | The dataset keeps the digests and keys of dropped rows, and asks. |
| A file with an omitted row is repeated on stdin, or under a new name with `--skip-equal-rows` | The omitted row is published | Withheld under its own name | A file with equal rows is checked against the withheld rows of all datasets. |
| An omitted row is edited, and `--skip-lines` names another new row | The edited row is published | A question without the option | A newly omitted row replaces only one that looked like a total or footer. |
| `--private-rows include` answers a harmless remark, and a later row says `do not publish` | That row is published | The first import asks | A reused `include` covers no new row. |
| A dropped nested member has another name in new rows | It is published | Dropped under its own name | Nested names count as columns if the dataset drops any. |
| A file with the keys 1 and 2 is overwritten by other observations with those keys | "0 new, 2 already published", and a note | A question without a key | Changed rows stop the import unless `--append` is passed. |
| A renamed copy has 5 columns, of which its dataset drops 2 | All rows are repeated, with those columns | A question for 1 of 4 | The author had found and fixed it meanwhile. |

A title that moved the header to the line of an omitted row caused a false question: the row was called lost, and one answer
would have published it. The search now runs again without the old line numbers. The format `"P"@\ ` keeps its trailing space again, as in ab73845.

## Decisions

**Changed rows under a key.** The author chose exit 0 with a note, since nothing is published twice. But a script sees only the exit code,
and the same file stopped as soon as it had one new row. Keys such as 1, 2 and 3 also recur in a file that is overwritten, which then lost
every row. A separate exit code was rejected, because 4 promises a later save, and the page needs a question anyway. The cost is that a corrected file needs `--append` each time.

**An edited omitted row.** Comparing its cells with those of the newly omitted row would save an option, but would bring back a similarity rule.
Always asking would teach users with a weekly total to pass `--forget missing-rows` by habit. So only rows that the layout checks flag are replaced silently.

**A reused `include`.** Reuse saves a question for an author who publishes obscured rows every week, and who must now pass the option each time, as in ab73845.
The opposite mistake cannot be undone. `--private-columns include` is still reused, because every new row has such a column.

**Other datasets.** Their withheld rows count only for a file that has equal rows. Otherwise a row such as `Heron,1`, or the key 2, would cause questions for unrelated files.

The README lists what stays open. Not tested: power loss, damage to the dataset files, and two machines that import at once.
