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
