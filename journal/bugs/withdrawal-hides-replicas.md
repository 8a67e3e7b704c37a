# A withdrawal hid replicas, and an announcement blocked misses

**Found by** the core tester and the stress tester, both models. While the 4 holders of 15,000 records were leaving, an export had 980
and exited with 0. Conversely, one peer that returned to a grown ring made misses `unavailable` for up to 229 s.

**Cause.** A peer announced a withdrawal only in the 20 minutes after a restart or merge, and otherwise took `complete` holders for
current ones. An announcement vetoed every miss in its range until the handoff ended, so announcing more would have broken the
bound on `unavailable`.

**Fix.**

- Every withdrawal of replicas is announced, until 3 other machines have confirmed them. One is too few, because a proof may omit 2.
- The range stays advertised as `syncing` until the holders have acknowledged the announcement, and new neighbors get it within a second.
- The veto names the announcers. The reader asks them, and then the holders again. Asking all at once is wrong: a record can move
  from an announcer that has not answered to holders that have.
- Renewals include replicas above the own timestamp limit, and a delivery does not end the announcement of replicas that it omitted.
- A failed look-up skips a third of its group and is retried after 5 s. Repeated withdrawals do not postpone the renewal.

Counting a silent announcer among the 2 machines that a proof may omit was rejected: after a merge it can have the only reachable copy.

**Tests.** The simulation module `announcements`, and the rule `proof_needs_every_announcer_and_an_intact_holder`.

**Cost** (arithmetic). In an announced range, a miss or listing step asks every holder twice, and looks up and asks each announcer. A
withdrawal publishes two peer records. A peer that goes offline during any handoff makes misses in its undelivered range
`unavailable` for up to 3 minutes. Holders and readers of 0.2.0 treat every announcement as a veto.
