# The read path

The methods are those of [write-path.md](write-path.md).

## `not_found` asks every holder

Three confirmations are not enough after a partition heals: 3 complete holders of one side can lack an old record of the
other. A read therefore asks one holder, and after a miss all holders of a fresh look-up. It withholds `not_found` while
over a third of them are silent or any suspects a partition. Simulated, 400 peers, with a background of 0.29 handshakes and
13.1 kB per read:

| Read | p50 | p99 | Handshakes | kB |
|---|---|---|---|---|
| Existing record | 167 ms | 327 ms | 0.72 | 22.7 |
| Absent record | 410 ms | 490 ms | 19.6 | 256 |

An absent record costs about 25 times the bytes of an existing one. That is accepted because IDs are hashes, so clients
rarely ask for one that does not exist. If that changes, one holder could forward the question, as for a write. Reads later moved to
[datagrams](direct-writes.md), which made an absent one 8 times cheaper.

Six simulated partitions of 15 minutes (12 to 100 peers) each had 2,000 reads of both sides' records around the heal. The
five with a smaller side of at least 40% gave no `not_found`, and no `unavailable` later than 10 s after the heal. With 8 of 60
peers cut off, which is below the threshold for suspecting a partition, 37 of the 100 reads before the heal and 1 in the
next 10 s gave `not_found`: the exception for a partition that cannot be told from churn.

## The wait for a dead holder

`not_found` had a p99 of 2.3 s on 4,000 real peers. A miss waited 2 s for every silent holder, and a dead peer stays in the views for
about 22 s. With 22 holders, that affects 2.7% of the misses at 20% churn per hour, and 68% after 5% of the machines die (arithmetic).
Found reads were suspected too, wrongly: the load simulation reports one p99 for all reads, of which 2% are misses.

| Option | Verdict |
|---|---|
| Wait 1 s for everyone | Not built. A firewalled holder is dialed only after 1.6 s, and can be the first peer seen from another ring. |
| Skip suspected holders | Not built. Suspicion covers only the last 10 of the 22 s. |
| Wait 0.5 s for holders that 3 machines have known for 100 s, if fewer than a write quorum are unsuspected (79806b0) | Kept. It adds about 6 B per holder to a response. |

Simulated, 400 peers, about 2,000 misses in 100 s, with 5% of the machines dying halfway:

| Seeds 1, 2, 3 | Before | After |
|---|---|---|
| Misses over 1.5 s | 380, 336, 354 | 10, 25, 19 |
| p99 of misses | 2.25, 2.49, 2.65 s | 1.07, 2.08, 1.48 s |
| p99 of found reads | 0.41, 0.41, 0.49 s | 0.41, 0.41, 0.48 s |

Three silent machines can be a record's whole write quorum, and a new holder can come from another ring, so both still get 2 s.

## A listing compares several holders

A save needs 3 holders, so any one holder can still lack a record that was saved a moment ago. The first version (1cf60e7)
merged two holders and the own store. In one of six runs at a load average near 120, a listing right after 3,000 single writes
missed 4. Since 057ad72 a step merges up to 4 holders, which makes a miss less likely but not impossible. A holder that
agrees compares a digest and sends no records, so the cost is small: 300,000 records in 8 parallel ranges were listed at
154,724 records/s before and 144,664 after (real processes, one run each, every ID checked).

Less likely is not enough for an export that follows an import. Since 152dadb a step compares every holder, and calls
its range covered only if at most 2 machines are silent, so the answers intersect every write quorum. A simulation without
push, which lists right after each of 40 saves, checks that. A step now ends wherever the holder set changes, and a record
that the first holder supplied is not verified again. With about 26 holders per record, a listing costs all peers together
28 µs of CPU per record; see [import-throughput.md](import-throughput.md). In a large network, each step dials the holders that
are new since the previous step, so a walk of the whole ring contacts every peer.
