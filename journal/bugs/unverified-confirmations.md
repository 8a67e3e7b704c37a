# Damaged copies and failed disks confirmed records

**Found by** the deletion tester and the storage tester, both models.

**Symptom.** With one flipped byte at 2 holders, a handoff deleted an intact replica, `leave` exited with 0, and a write was `saved`, while 2 intact copies existed.
A resubmission did not replace the author's damaged copy. Holders whose disks had failed stayed `complete` and confirmed a `leave`.

**Cause.** The answer to an offer and the check for a duplicate were look-ups in the index.

**Fix.** Both read the record from the disk. A damaged or unreadable copy is requested or overwritten. The read opens the file by name with `O_DIRECT`: the tester had shown
that the page cache keeps answering after the device is destroyed. `posix_fadvise` was rejected, because it keeps partly covered pages and evicts those that readers use.

After a failed commit, a peer advertises at most `partial` and declines every offer, until a test commit succeeds. It tries one every 2 s, because an idle peer would
otherwise never recover from one failed fsync. It then catches up as after a restart. The first version returned to `complete` at once, and the simulator showed
that it lacked the writes of the meantime.

The sender of a probe waits 10 s, which 768 seeks can exceed. After 5 s, the holder therefore requests the records, and the offer is repeated in a round.

The simulator's checker had excused every disk that was damaged after a record's submission. For a deletion or a `leave`, it excuses only damage in the last 60 s,
which may have followed the confirmation. The longer allowance remains for a deletion by a peer that has just restarted, whose time is unknown,
and by a peer whose own disk was damaged: in one seed, the checker took the scrub's removal of a damaged copy for a deletion.

**Tests.** `store/verification.rs`, `peer_with_a_failed_disk_is_incomplete_and_confirms_nothing`, `holder_confirms_although_its_verification_outlasts_a_probe` and
`leave_replaces_damaged_copies`, in which the checker reports the fault if verification is disabled.

**Cost** (arithmetic). One disk read of at least 4 KiB per confirmed record or duplicate, shared by records in one 64 KiB block. Audits dominate: 50,000 saves per peer
every 4 minutes are 200 reads per second, which is little for an SSD and more than a rotating disk delivers. [A later fix](verification-seeks.md) removed most of these reads.

**Limits.** A disk that has failed is `complete` until a write fails or the scrub reaches it, but it confirms nothing that it cannot read. A holder that runs 0.2.0 still
acknowledges a duplicate from its index, so [the author reads it back](old-holder-acknowledges-damaged-copy.md).
