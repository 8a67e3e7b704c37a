# XFS and Btrfs lost the reserve at its first use

**Found by** the storage tester, a model, on real file systems.

**Symptom.** After one start on a full disk, `reserve` had 0 B. Once another program took the free space, the peer could not start.

**Cause.** A borrower truncated the file to 0, and then made one `fallocate` of the free space, which XFS and Btrfs refuse as a whole. Each `fallocate` also started at offset 0, and so asked for free space for the blocks that the file had.

**Fix.** A borrower frees 64 KiB, and 8 times as much after each further failure. The reserve grows back in halving steps, without asking for the free space, and only its new part is allocated. A refused append extends a short reserve too.

**Cost.** On a full disk, an operation runs up to 6 times, and about 20 allocations fail after it. A compaction keeps what it has copied.

**Test.** `reserve_outlasts_its_use_on_a_disk_that_cannot_allocate_all_free_space`. The simulated disk does not model the offset; the tester's script covers that on both file systems.
