# A pending write vanished unreported if its client had disconnected

**Found by** the API tester, a model, on real processes. A client gave up on a batch, which the peer later reported as pending. After a kill and damage to the log, its writes were unknown, no loss was counted, and `leave` succeeded.

**Cause.** Only the end of a write request stored the second copy of its pending IDs, and a disconnect cancels the request.

**Fix.** A canceled request passes its unsaved IDs to the loop that stores the write counts every 5 s. The lookup of a write's result stores the ID before it answers `pending`. The status and the listings of own writes can still show a write before its ID has the second copy: while its request waits, and for 5 s after a disconnect.

**Test.** `loss_of_a_write_whose_request_was_canceled_is_reported`.

**Cost.** One fsync per lookup of a pending write (by reading the code).
