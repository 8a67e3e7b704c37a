# A partition of few machines multiplied every view

**Found by** the rehearsal with 4,000 real peers on 50 machines, of which 2 had died. From 25 s into a partition into halves, each peer sent 24 to 29 kB/s instead of 3, and every core was busy until 45 s after the heal.

**Cause.** Each side of a known range needed 2 × `replication` = 24 other machines, or else 256 peers. A half with 24 machines has only 23 others. So once the suspicions had expired, its views grew from about 100 peers to over 500. A half with 25 machines needed every one of them on each side.

**Fix.** A side also suffices with 3 times as many peers as its first `replication` machines take. Voters lie within twice that distance. The machines beyond the own slice are required as before.

| Simulation of 1,200 peers, one run each: kB/s per peer | Load | Partition of 60 s |
|---|---|---|
| 47 machines, before | 2.4 | 27.5 |
| 50 machines, before | 2.4 | 16.8 |
| 47 machines, after | 2.6 | 12.5 |

With a machine per peer, the rule has no effect, and 600 peers sent 8.5 kB/s. [The rest](../cost-of-a-partition.md) has no single cause.

**Test.** `partition_of_few_machines_keeps_the_views_small`.

**Cost.** None was measured. With at most `replication` machines, a view still has 256 peers on each side.
