# `--replace` still withdraws some rows that are withheld for a doubtful reason

**Found by** the tester of the [question about doubtful withdrawals](import-filter-withdraws-hidden-rows.md), a model, on real processes. All four cases are open. 0.3.0 has only the last two.

| Case | Cause | Fix to try |
|---|---|---|
| After the upgrade, an import of another source ends the question about new marks. | `has_checked_marks` is per dataset, but an import compares one source. | Store it per source. |
| A row gets a new key and an unclear flag. | The question covers missing records without a key only. | Count every missing record. |
| A sheet is hidden, and `--forget table` reads the others. | The question about other tables needs `--table`. | Compare the stored tables with those that were read. |
| An edited keyless row is hidden, and a similar row is added. | The question ignores a withdrawal with a successor. | Count a successor that only similarity has chosen. |

Four testers in a row have each found further cases, because the question lists the situations in which it asks. The opposite rule would end that: ask about every withdrawal that is not proven, by a key or by equal cells, while the file has any doubtful row or unread table.

**Tests.** The README's [known issues](../../README.md#lost-data) name one for each case.
