# A shutdown during a handoff made misses `unavailable` for 3 minutes

**Found by** the tester of the read fixes, a model. One of 8 converged peers got SIGTERM after its withdrawal. Every miss was `unavailable` for 172 to 182 s, although the other 7 had every record.

**Cause.** Every withdrawal is [announced](withdrawal-hides-replicas.md), and the announcement of an offline sender stood until it expired.

**Fix.** An announcement says whether its sender confirmed absence until it withdrew. If so, going offline hides no more than it would have a second before the withdrawal, and holders count the sender as a lost holder.
The veto stays if such senders and the recently lost holders could be a write quorum. It also stays for replicas from before a start, and after a partition or a lag.

Comparing digests with 3 holders before the withdrawal was rejected: under writes they never agree on the newest records, which lie all over the range.

**Test.** `offline_announcers_veto_misses_only_if_they_form_a_write_quorum`.

**Cost.** One byte per announcement. Announcements of 0.2.0 keep their veto.

**After two other shutdowns.** The second absence tester, a model, stopped a peer during `leave` a minute after two clean shutdowns. Misses were `unavailable` for 180 s in 2 of 3 runs, because
`partition_senders` counted every holder that was lost in the last 10 minutes. Up to 2 such senders follow the rule for silent holders instead: a proof omits one with which any answering holder has had a round in the last 5 minutes.
The reader decides that, since each single holder often has had no such round. The same test covers it. If no holder has had one, the veto stays.
