# Second review of changed tests

A model that wrote none of them read the changes from `08f929f` to `f717411` that altered existing lines of the test directories, or loosened the checker or the model's facts.
It also compared the names of all tests; no `#[ignore]` was added. All verdicts are from reading. New tests, the two commits that split test files and most unit tests inside source files were not read,
and `9f41680`, `b41d68d` and `b7a1d68` only in part.

## Weaker

| Change | What was lost | Outcome |
|---|---|---|
| `e35bda4`: `changed_slice_reaches_every_view_with_few_duplicates` | Its limit rose from 1.6 to 2.7 datagrams per view. The commit names only a new way to count. | Open: nothing shows that the two limits are equivalent. |
| `67e78b4`: `both_sides_of_a_long_partition_keep_the_median_of_all_clocks` | It observes 12 minutes instead of 30. | Open |
| `cb7efba`: two tests of the audit | A restart may send 1 to 2 times the bytes of older saves' IDs, instead of under half of those for recent ones. The deadline of 45 s for the latest saves is gone. | Accepted: the mechanism was deleted, and the deadline of 105 s remains. |
| `039e12b`: checker, a replaced side | A peer that has been back for under 2 minutes is no evidence, even if it is the reader or its neighbor. | Open: the delay should apply only to peers outside the reader's ring. |
| `67f70de`, narrowed by `0d0c3d4` and `3d92d10`: checker, missing addresses | An old image of any peer, at any earlier time, lets a missing address exempt a miss. | Open: it should be an image in one of the two rings. |
| `4fb47ad`: round probes | A round between peers that differ by over 48 records is not judged. That is the peer's own threshold for a dial, and P5 covers any write rate. | Accepted, as such peers do not agree. Real runs have no such exemption. |
| `b41d68d`: model, `complete` | It needs all 3 original replicas instead of any 3 copies, so a replica that lost its own copy is not judged. | Open, and the manual states that assumption. |
| `9f41680`, `9b2a431`: model, seen outages and silent holders | Any number of silent holders could be omitted. | Tightened in `c89ca88`. |
| `b1e591f`: model, lagging sources | The rule for an overdue record that `dd05c9b` had added is gone. With `c89ca88`, three disabled rules are caught only by directed tests. | Accepted: no weaker than at `08f929f`. |
| `1b18e4c`: a host without the secret | It waits 1.9 s for a packet instead of 3 s. | Slight. Only its second assertion needed that. |

## As strict, or required

| Change | Reason |
|---|---|
| `2b654de`, `66f378c`: surviving addresses | For catch-ups they replace an exemption of all peers by one of disconnected pairs. A merge is assumed only if it hides no copy that has been online. |
| `17de390`: 3 s for a restarted copy | The same delay as after a reconnection |
| `d62b523`, `db3a0ac`, `c4e1259` | They follow the documented rules for withdrawn stores and complete sources. |
| Checker: no record has spread to a network that was replaced since its save | No online store can descend from a copy. The outage is still judged, and the test has a positive control. Its author withdrew it, because it explained only 1 of 3 seeds. |
| `e2c3d96`: records on 3 peers instead of 1 | `complete` promises a write quorum's records. |
| `40aaa5f`, `95fc101`, `149dfee`, `075478f`, `a91c8f1`, `578af57`, `436c53b` | Expectations or sizes follow an intended change of behavior. |
| `3e104ef`, `3cbeb50`, `0582495`, `dd05c9b` | Stricter. The test of `0582495` had discarded its own panics. |
| 7 deleted unit tests of the former admission control | The load controller replaced it, and has its own. |
