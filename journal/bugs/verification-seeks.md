# Verification made `leave` time out on rotating disks

**Found by** the durability tester, a model.

**Symptom.** With 10 ms added to each uncached read, one at a time, a `leave` of 30,000 records of 2 kB took 528 s in one run and timed out after 600 s in another.
An audit of 59,000 saves was still running after 6 minutes. The fix of [unverified confirmations](unverified-confirmations.md) caused it.

**Cause.** An offer is a range of IDs, whose records are scattered over the log. Each offer was verified separately, in reads of at most 64 KiB, and concurrent offers
competed until their rounds timed out. A probe that had timed out still ran its reads.

**Fix.**

- One pass at a time serves all waiting offers in log order, and skips those of ended sessions. It reads up to 4 MiB at once, across gaps of up to 512 KiB. A failed read is bisected.
- Offered IDs add up to 30 s to the stall timeout of a handoff.
- An audit sets `is_audit`, and a holder without disk errors answers from its index. No deletion, `leave` or save depends on an audit.

A cache of recently verified blocks was rejected: it would confirm a copy that was damaged before the offer.

**Tests.** `verification_merges_reads_also_around_a_bad_sector` and `own_records/verification_reads.rs`. The longer timeout has no test.
The tester's `leave` takes 10 s (real processes, one run; the modeled disk has no transfer time).

**Cost** (arithmetic). A pass can read the whole log for a few percent of its records, also on an SSD. A stalled holder delays a handoff by 75 s instead of 45 s.
If every holder's copy is damaged, the author restores it only at the audit after their scrubs, up to 4 minutes later than those.

**Limit** (arithmetic). If a pass over the offered records exceeds 75 s, as for a log of several GB on a rotating disk, the handoff falls back to offers of 768 records.
Those cost nearly a seek per record.
