# Restarted holders forgot announcements

**Found by** the tester of the read fixes, a model. While the 4 holders of a batch were leaving, the other 4 restarted one by one. Reads were `not_found` for up to 25 s, and an export omitted 4 of 30 records with exit 0.

**Cause.** Holders kept announcements only in memory, and a sender repeated an acknowledged one only after a minute.

**Fix.**

- A holder stores an announcement in `handoffs.state` before it acknowledges it. That covers a restart of all holders.
- The response to a check lists the responder's announcements. A holder becomes `complete` only through checks that omit at most 2 machines, and 3 have acknowledged. That covers new holders, lost disks and suspends.
- A sender repeats its announcement when a recipient publishes a new record. That is all that helps a 0.2.0 holder, and alone it would leave a gap of a second, or of a minute for a sender that is no neighbor.

The sender of an inherited announcement does not know its recipient, so the holder polls it. It drops the announcement if the sender is offline, because the handoff may have ended while the holder was down.
If the sender is offline with the only copies, no peer can tell that from a finished `leave`.

**Tests.** `holders_that_restart_together_keep_their_announcements`, `holders_that_lose_their_announcements_inherit_them_in_checks`.

**Cost** (arithmetic). Two writes of a state file per handoff at each holder, of which the first delays the acknowledgment. One request per inherited announcement every 10 s.
