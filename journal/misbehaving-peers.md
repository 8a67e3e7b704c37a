# Misbehaving peers and invalid input

A peer that holds the ticket may send anything. It must cost bounded time and memory, and must not keep honest peers from
saving, catching up or converging. Size limits and signature checks held from the start. The faults were well-formed
messages that made no progress, and checks that one path had and another lacked.

## Mock peers

`cargo test -p lumen-sim --test misbehaving_peers -- --show-output`, at 8fe485d: simulated, one seed per row, 7 peers on home
links, 410 records. Catch-up is the time until a returning peer and a joiner are both complete. Convergence is the time until
10 records that were never pushed are on every peer. The heap includes all peers, mocks, disks and packets.

| Mock | Catch-up | Convergence | Peak heap |
|---|---|---|---|
| Forged records | 2.9 s | 24 s | 2.8 MiB |
| Future records | 2.9 s | 30 s | 2.8 MiB |
| Batches that expand to 1 GiB | 0.8 s | 25 s | 2.9 MiB |
| Garbage frames | 0.7 s | 33 s | 2.7 MiB |
| Stalls | 1.3 s | 26 s | 3.0 MiB |
| Claims to be complete and empty | 1.4 s | 29 s | 2.8 MiB |
| Announces records in empty batches | 19.2 s | 39 s | 2.9 MiB |
| Offers without end | 10.6 s | 40 s | 13.5 MiB |
| 80 identities with 128 incomplete requests each | 0.7 s | 14 s | 20.5 MiB |

## Faults found

| Fault | Before | Fix |
|---|---|---|
| Frames without records prevented a stall, and offers extended the deadline, so the cross-check kept waiting. | Catch-up took over 600 s with offers, 54 s with empty batches. | 2f6e78d: a redundant holder is skipped after 10 s without a new record. |
| Each offer scanned a full table of 65,536 claims. | The 600 simulated seconds above did not finish in 300 s of real time. | 2f6e78d: one scan per 8,192 IDs; by itself, 8.6 s. Both on a loaded machine. |
| A listing step ended at the lowest ID that any holder reached. | One holder could shorten every step to one ID. | 4845419: a holder that stops early and adds nothing counts as silent. |
| Only storing checked timestamps. | Reads and listings returned a record dated a day ahead. | 4845419: such a response is discarded. |
| The 4,096 incoming streams were granted in order of arrival. | A flood made the peer refuse an honest read. | 833b134: a connection gets at most 1/16 of the unused streams. |
| The snapshot reader trusted a length under a valid checksum. Found by fuzzing within 15 s. | The process aborted at start. | 6d36a5f: lengths, counters and ID order are checked; the index is rebuilt. |
| A snapshot listed a receipt of length 0. Found by fuzzing after 11 minutes. | Reading the write state never returned. | b28f590: the snapshot is discarded. |
| The slice state file held a huge duration. Found by fuzzing after about 12 minutes. | Sizing looped once per stored hour. | 0ada81d: the file is ignored. |

Options rejected without being built:

- Not counting offers as progress. An honest round whose records other rounds fetch sends only offers.
- Dropping only the future record from a scan. A reader with a wrong network time would then omit saved records silently;
  discarding the responses of 3 machines names the range as uncovered.
- A fixed stream limit per connection. QUIC already has one of 128, and by arithmetic 32 connections still take all streams.

The first slow-link test set the link profile after the peers had started, where it has no effect, and passed although the
fault was present. Its printed time, at most 30 s for 100 s of data, revealed that.

## Shared quotas

The rule of 1/16 only moved the limit: about 110 connections still took all streams. Served rounds, write memory and connections
were also granted in order of arrival, and 4 mocks with valid requests that stall were enough to block honest peers.

| Option | Verdict |
|---|---|
| 8 guaranteed streams per connection | Not built: 5 times the memory bound (arithmetic), and no help for rounds or write memory. |
| Preempt the oldest request | Not built: under honest overload, new requests would discard nearly finished work. |
| Preempt a stream that waits for its remote side, if its peer holds more or it has stalled | Chosen, as one type for every quota (e0c5f31). |

The first version failed at 120 connections. Streams whose handler had not started counted as local work, so some connections of a
simultaneous flood got no stream and were closed. Simulated, one seed each; all five fail without preemption and connection replacement:

| Mocks | Catch-up | Peak heap |
|---|---|---|
| 120 connections with 128 incomplete requests each | 0.8 s | 29 MiB |
| 1,200 with 10 each | 0.6 s | 24 MiB |
| 2,400 with one each | 0.6 s | 20 MiB |
| 4 with 24 stalled rounds and writes at every peer | 0.6 s | 14 MiB |
| 30 with 4 | 0.9 s | 15 MiB |

## Holders that never finish a round

Any frame prevented a stall, and any new record renewed the cross-check's timeout. A minimum rate would also end honest rounds on
slow links. But a slow link delivers few frames with many records, so fa851bf sums only the waits for frames that have arrived,
and resets the sum at each 16 KiB of new records. Simulated catch-up from 5 honest holders, one seed each:

| Mock | Before: 1, 3 and 8 mocks | After |
|---|---|---|
| Stalls | 1.3, 6.3, 8.0 s | 1.2, 6.2, 7.8 s |
| Splits without end | 1.1, 5.5, 5.5 s | 1.1, 5.4, 5.8 s |
| Offers without end | 11 s, over 600 s, not run | 6.9, 8.8, 8.9 s |
| Repeats one record | 21 s, not run, not run | 6.9, 8.8, 8.9 s |
| Signs new records at 1.4 kB/s | Over 600 s, not run, not run | 6.9, 9.9, 10.0 s |
| Two that sign at 54 kB/s | Over 600 s | 11.2 s |

That commit also barred such sources from further work units. Without that, all 16 times were equal, so 1036122 removed it.

### Three that sign quickly

Three such holders still held a catch-up for a round's 30 minutes. A time limit on the cross-check would end that, but also report `complete`
while three honest replicas deliver a large backlog. Waiting only for IDs that three holders offer fails too, because a list can be endless. So 9510541
ends only rounds that no honest holder runs: with unrequested records, or with more than the handshake declared.

That exposed a second fault. With 8 mocks the transfer took 151 s, until their declared 1,000 records ran out: 8 active sources counted as a
full downlink, so none was preempted. A unit that takes 8 times as long as the finished ones now is.

| Mock | 1, 3 and 8 mocks |
|---|---|
| Signs at 54 kB/s | Not run, 14.4, 27.7 s; two take 1.4 s |
| Signs at 1.4 kB/s | 1.1, 3.4, 4.6 s |
| Declares 30 records, then offers and signs without end | 8.1, 12.5, 13.3 s |

## Fuzzing

The last run of each [target](../fuzz/README.md) took 600 s of wall time on one thread, at a load average near 100 on 32 cores,
and had no finding. It used 49b2c26 plus that target's later fix, and the corpus of the earlier runs.

| Target | Inputs |
|---|---|
| `codecs` | 5,046,546 |
| `store_files` | 2,150,070 |
| `reconciliation` | 196,676 |
| `peer` | 84,393 |

All three findings needed a recomputed checksum, so random damage is unlikely to cause them. Two came after more than
10 minutes, and the coverage of `peer` was still growing, so longer runs may find more.

After exchanges were added, 600 s runs had no finding in `exchanges` (416,887 inputs), `peer` (30,829) and `store_files` (1,236,932).
The first run of `exchanges` reached its memory limit, because its harness leaked the connections that the mock never accepted.

## Remaining limits

These follow from the code; only the first was measured.

- A peer that offers real IDs and withholds the records delays their convergence, to 92 s in the test.
- Three holders that each declare a large store, and offer and send new, valid records at over 3 kB/s, can hold a catch-up for a round's 30 minutes. Three that send one
  frame very slowly hold it for 40 s.
- The quotas do not count QUIC's receive buffers, up to 16 MiB per connection, and the floods ran only on the simulated transport.
  [cryptography-review.md](cryptography-review.md) later measured and bounded those buffers.
- Identities and machine IDs are free, so one ticket holder can pose as a whole write quorum.
