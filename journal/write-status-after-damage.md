# The status of a write after damage

## Problem

An author must answer `GET /v1/writes/{id}` after its disk has lost bytes. Twelve notes in `bugs/` each fixed one combination of damage, by adding state:

| State | Purpose |
|---|---|
| `pending.ids`, with a state and a log position per entry, pruned at each snapshot | Name destroyed writes, repeat destroyed revocations, remember destroyed saves |
| `writes.state`, with 8 counters and an update task | Estimate the writes whose IDs were destroyed too |
| The time of each damaged receipt, in two maps | Keep answering `saved` |
| A parser for damaged frames | Name the destroyed writes of 0.2.0 |

Four wrong answers remained: a saved write was 404 or 500, a pending one was 404 or `saved`, and a pending write of 0.2.0 vanished without a report.
Each copy of a fact could be destroyed too, and the absence of a copy was taken for the absence of the fact.

## Decision

Only positive evidence gives an answer. An intact receipt gives `saved`, an intact record gives `pending`, and 404 needs a store that has as many writes as `log.end` counts.
A damaged log without `log.end` has lost an unknown number. Everything else is decided by a read from the network and a new quorum. [Storage](../docs/storage.md#writes-after-damage) has the table.

`writes.ids` lists every own ID, and has no states, positions or pruning. No answer depends on it: it only turns an unknown loss into one that the peer can fetch or call `lost`.

| Option | Result |
|---|---|
| Keep the times of damaged receipts | This is how a destroyed revocation became `saved`. Without them, such a write is `unavailable` until the author is online. |
| No second copy of the IDs | One fsync fewer per commit, and still no wrong answer. But one flipped byte after a kill would leave the author unable to name or fetch the write. |
| A fingerprint of the pending IDs in `log.end` | It would let an offline author say `lost`. It needs an fsync after each receipt, and a pending write can be on replicas anyway. |
| Save any record again that a client asks about, after an unknown loss | The web page asks about every record that it shows, so foreign records would become own records. Only those with the peer's author key do. |

## Figures

| | Before | After | Source |
|---|---|---|---|
| Source lines of the store and the peer | | 591 fewer | `git diff` |
| fsyncs at the author per saved batch | 5 | 4 | Reading the code |
| Disk per own record | 64 B until the next snapshot | 20 B for good | Arithmetic |

Write latency was not measured.

## What failed

`no_write_is_falsely_saved_or_forgotten_after_damage` damages a random part of the log, removes a random subset of the other files, and fails the first start at a random fsync (simulated disk, 1,000 seeds).
Seed 270 gave a false `saved` in the first version: replay reported no gap shorter than a record, and a revocation is shorter. Any gap that can hold an entry now counts.

The first version also only logged a failure to write `writes.ids`. The crash tests require every failed fsync to fail its operation, so it does.

## Costs and limits

- An offline author answers `unavailable` where it used to answer `lost` or `saved`, and counts a save that was destroyed with its receipt in `lost_write_count` until it has fetched it.
- A destroyed revocation makes the author save all its records again, because no file names its ID.
- Damage in a log without `log.end`, as in the unsnapshotted tail of a 0.2.0 directory, sets `has_uncounted_loss`. The directory does not show what the bytes were.
  The first version counted it as one lost write, which was false whenever the bytes were a replica. Trusting an intact `writes.ids` instead was not built: a truncated one looks the same, and would give a false 404.
- A directory that equals an older image of itself, with its `log.end`, answers 404 for the later writes. So does an unidentified write after the operator has dismissed the loss.

## The design at 47e6cf01

| The store has | Status of the write |
|---|---|
| An intact receipt | `saved` |
| Only the record | `pending`, until a new quorum saves it |
| Only the ID, from the snapshot or `writes.ids` | The peer reads the record from the network and saves it again. It is `lost` if the read proves its absence, and `unavailable` if the read fails. |
| Nothing, and as many writes as `log.end` counts | Never taken: 404 |
| Nothing, and fewer writes, or a damaged log without `log.end` | The peer reads the record, and saves it again if it has the peer's author key. Otherwise the status is unknown, until the loss is dismissed. |

`lost_write_count` counts the writes of the third and the last row. A damaged log without `log.end` sets `has_uncounted_loss` instead, as does any gap that the upgrade of a 0.2.0 directory replays.

A resubmission that stays pending revokes its receipt. If a start finds fewer revocations than `log.end` counts, or a damaged log without `log.end`, it revokes all receipts.
