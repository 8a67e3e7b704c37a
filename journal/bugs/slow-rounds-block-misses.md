# Holders with a download limit made all misses `unavailable`

**Found by** the third core tester, a model. It is a regression from [the rule on failed gossip](stale-holders-renew-each-other.md).

**Symptom.** Among 10 holders, 3 to 5 had a download limit of 20 kB/s. From 6 to 10 minutes after a write of 20 MB, every miss was `unavailable` and every export incomplete, although the others had all records.

**Cause.** A gossip round that is slow, or refused as `Busy`, counts as failed, and no round counts while gossip fails with 3 machines. The rule needs only the records of those holders,
but a round also waits for the upload to them.

**Fix.** If such a round leaves a write quorum of failures, the peer fetches that holder's records in a round that sends none. This is the existing `CrossCheck`, so the protocol is unchanged.
Its success cancels the failure of that holder alone: a holder that was merely slow is no evidence of unreachable ones.

Not to count slow and refused rounds was rejected: 3 holders with slow uplinks can have saved records that the others lack, and `Busy` says nothing about that.

The first version failed with 7 limited holders. A peer omits the download while it has a backlog of its own, and a responder took each upload for one, because it had not recorded its own record count.
To omit it only from 3 backlogs on made the slow holders download as well, and in 25 minutes they received up to two thirds fewer records (simulated).

**Tests.** `gossip/limited_holders.rs` of the simulation suite, and `download_cancels_only_the_gossip_failure_of_its_source`.

**Cost.** While 3 or more holders have a backlog, a gossip job can discover one or more of their differences again. In 25 minutes, the slow holders received up to 4% fewer records than without the fix (2 simulated runs).
A miss still needs 3 holders without a backlog.
