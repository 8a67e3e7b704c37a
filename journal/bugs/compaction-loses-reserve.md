# A withdrawal cost a holder its reserve while another program kept the disk full

**Found by** the withdrawals tester, a model, with a program that retries its write every 10 ms.

**Symptom.** After 1,000 withdrawals, `reserve` had gone from 9 MB to 0. 148 to 745 withdrawn records stayed in the logs, and the peer could not start again.

**Cause.** The retractions made a compaction due. It borrowed the whole reserve, and the other program took it meanwhile. The space of `erasure.state` also stayed free after each erasure.

**Fix.** The reserve is larger by an eighth of the longest log file, which compactions and snapshots leave in it. On a full disk, an erasure writes 56 KiB of neighbors at a time, and takes its space back at its end.
In 3 of 3 runs of the tester's script on a tmpfs, all 1,000 were erased, the peer started, and 0.93 to 1.02 MB of the reserve remained.

**Cost.** That eighth, and on a full disk a replacement of `erasure.state` for about every 10 scattered records.

**What remains.** A file system cannot move space between two files atomically, so each borrowing can lose what it frees. Such a program still takes the compaction's part, and over time it can take the rest, sooner on a disk with a slow fsync.
The peer then withdraws nothing until the disk has room. Preallocated log and state files would end that, but need new formats.

**Tests.** `failed_compaction_leaves_the_reserve_for_withdrawals`, and `known_issue_store_withdraws_nothing_once_another_program_has_taken_its_reserve`.
