# A peer on a full disk halved its slice once too often

**Found by** a test on real processes, which failed in 6 of 16 runs.

**Symptom.** After a restart on a full disk, the slice had 12 to 23% of the ring, although 40% fit.

**Cause.** There were two. A neighbor that had written the records reported their density with its receipts, 1.6 times too high. And the capacity was measured while a state file's write returned the borrowed reserve, whose space was then in neither sum.

**Fix.** The density counts every record as a replica, and a lock keeps the measurement apart from the borrowing.

**Test.** `author_reports_the_density_that_its_records_have_as_replicas`, and `peer_starts_on_a_full_file_system_and_frees_space_for_new_records` for the race.

**Cost.** None.
