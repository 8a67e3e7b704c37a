# Fuzzing: a stale target, and a filter without a condition

**Found by** the reviewer of the checks, a model, with the [fuzz targets](../../fuzz/README.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `exchanges` aborted at its start. | Requests had gained a timeout, and packets a backlog. Its seeds had neither, and CI only lints the targets. | The seeds have both. | The target checks each seed when it starts. |
| `queries`: a filter matched a payload that is no JSON object. | A filter from another peer could have no condition, and then matched everything. Clients cannot build one, so no answer was wrong. | It is refused like other malformed filters. | `deserialization_restores_a_filter_and_enforces_the_limits` |

No other finding, on one core per target:

| Target | Seconds | Inputs |
|---|--:|--:|
| `packets` | 220 | 1,450,992 |
| `codecs` | 220 | 647,969 |
| `store_files` | 220 | 350,304 |
| `reconciliation` | 220 | 166,338 |
| `batch_equation` | 220 | 84,776 |
| `queries` | 300 | 5,593,384 |
| `exchanges` | 300 | 438,539 |
| `peer` | 520 | 24,128 |

The build preceded that release's changes to reachability and to the replay of a damaged log tail. In the second run of `queries`, the target skipped the empty filter, because that build lacked the fix.
