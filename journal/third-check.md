# Third independent check

Writes, reads, the ring merge, the cross-check, network time, the store's commit and reconciliation were redesigned after `3b1b30a`.
[The check](final-check.md) was repeated at `a968398`, without a part in writing the peer or the checker. Later changes to the peer,
such as `7395ca6`, were neither reviewed nor run. Nothing was rerun to get a pass.

| Test | Result |
|---|---|
| Faults on 16 one-core machines | **Fail**: 3 peers did not restart, most likely through a bug in the test. No violation of P1 to P5 or CatchUp. |
| Review of the redesigns, with directed simulations | **2 ways to a wrong `not_found`**, both since fixed |
| Planted bugs | 5 of 5 reported |
| Fuzzing, 10 minutes per target on a loaded machine | No finding. Inputs: `codecs` 8,474,283, `store_files` 2,111,391, `exchanges` 1,003,351, `reconciliation` 197,392, `batch_equation` 85,044, `peer` 77,557. |

## The fault run

Real processes, one run. The seed, load, options and fault times are those of the second check's failed run. Its histories gave the
sites (machines 0-7 and 8-15) and the wrong clocks (machine 5 an hour fast, 13 a day slow). Two things differ:

- All machines also lost power from 560 to 569 s.
- By a scheduling mistake, 15 machines started 10 s before the load instead of 48 s, so half of the peers joined under load.

[The fourth check](fourth-check.md) has more of its figures. The changes were measured only together, on other machines.

| | Second check | Third check |
|---|---|---|
| Durability violations | 20 | 0 |
| `complete` while lacking an earlier record | 2 of 129 | 0 of 208 |
| Median write latency outside partitions | 0.39 s | 0.03 s |
| Longest convergence | 73 s | 19 s |
| Reads of absent records answered `not_found`, 440 to 560 s | 471 of 1,271 | **0 of 1,305** |

### The 3 Availability violations

After the power loss of all machines, 3 peers exited with `every copy of the value in peer-key.state is damaged`.

- They are exactly the 3 peers that had been given an old disk, at 378, 528 and 547 s. The other 137 started.
- That fault deleted every file, the keys included, and wrote it again without an fsync. A peer never rewrites an intact key.
- One of them also had bytes flipped at 514 s, and its restore preceded the power loss by 3 minutes. So the first guess was an
  unsynced repair of the key. A system call trace shows `fdatasync`, `rename` and the directory's `fsync`, and two other peers with
  flipped bytes restarted.

So the test most likely destroyed the keys itself. The files were not kept, so the verdict stands. The restore now fsyncs its files,
with no change to a predicate. That change was written as part of this check, and first ran under a real power loss in the fourth.

### Promises that the checker does not judge

A separate script read the same history.

| Promise | Result |
|---|---|
| P2 for peers that started after the load, and ranges that joined a slice | All 137 running peers, 10 of them restarted after the load, had every saved record of their final slices |
| P2: no peer stays `syncing` | All were `complete` |
| P1: copies are restored | Every saved record ended in the slices and on the disks of at least 12 of 14 machines |
| P3 for records under 10 minutes old (not promised) | One `not_found`, in a partition, 9 s after the save |
| P3: `not_found` where absence can be established | **None for at least 2 minutes after the second heal**, and 5% from 320 to 360 s, after the first. The last heal took 18 s. Not traced; the longer partition suspicion (`9a91f9e`) and handoff announcements (`44c28fd`) both withhold it. |
| Writes outside the savable 14% | 3% of those outside partitions were late or refused as overloaded, nearly all in the minute after every machine lost power |
| P4 on sync and push; F1; 4 copies at each deletion | Not observable in this history |

## Two wrong answers, found by reading

Both are from simulation.

| Scenario | Before | Fix | After |
|---|---|---|---|
| 18 of 130 peers are cut off. An author saves 20 records there, and then joins the others alone. `70b2d33` never rechecked a record with 7 acknowledgements. | 5 of 20 `not_found` after 11 minutes, in 3 runs | `3e40d29` | 0 of 20 in 6 runs |
| 5 cut-off peers save 1.2 MB, and restart connected on 30 kB/s uplinks. They detect no merge and withdraw before the handoff. | `not_found` for 17 and 30 s | `44c28fd` | At most 0.6 s in 4 runs |

Neither showed at the first attempt. A group of 9 covers the whole ring and uploads the author's records, and a home uplink ends the
handoff too soon. Rechecking only the saves of a suspected partition failed once that suspicion had expired.

Two doubts did not reproduce: listings in a merge of three rings (4 runs), and ranges that join a slice during a catch-up pass
(358 catch-ups at 100 writes/s). Reading found no way to a false `saved` or a lost record in the direct writes, the deferred
indexing or the full-disk reserve.

## Changes to tests

| Change | As strict? |
|---|---|
| `6e6c031`: the one-host test partitions by port | **No.** With exchanges on a second port, membership, writes and reads crossed every partition. Restored in `d205348`; a run with 200 s of load then passed. |
| `6785ced`: small writes are single frames | **No.** One request delivers only one of 3 forged acknowledgements, and invalid records were sent only on streams. Restored in `8bb6125`. |
| `b29cafe`: a clock in every exchange packet | **No.** The `exchanges` fuzz target refused to start. Restored in `1f6c45b`. |
| `c65a288`: three full-disk tests | Yes. Every chunk is checked at every slice change, failing fsyncs replace a full disk, and the added space is the reserve. |
| `f7c4637`: another setup for network times 8 minutes apart | Yes: the lag is still asserted |
| `a4e597b`: crash tests wait for the records; `ae3b9a4`: a new encoding; `4936473`: smaller fragments | Yes: the assertions are unchanged |
| `fd42be6`: 6 seeds and 125 s instead of 1 and 180 s | Stricter |
| `58ba5e2`: CatchUp, round probes under load, a shorter P3 exception | Stricter. Real runs judge no catch-up during a partition or the 2 minutes after it. |
| Faster deletion and convergence predicates | Yes: equivalent. Above 1,000 peers, the simulator now inspects only a sample of the saves. |
| `13dbba9`: four more seeds for the planted deletion | The planted bug is subtler than before, and only 3 of the 8 seeds expose it. |
| Merge tests count merges instead of epochs | Yes, for the new design |

The second check's six weakened tests are restored: skipped rounds, the initial burst, the planted deletion, the stream flood, the
demo's replication and joins through one ticket. A peer that joins under load is still invited by one of its own machine.
