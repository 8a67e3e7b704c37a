# A large write on slow links was never saved

**Found by** the core tester, a model, and by simulation campaigns.

**Symptom.** Among 12 peers with an upload limit of 20 kB/s, a record of 64 kB reached every disk, stayed pending, and was uploaded without end.
Beside a few slow holders, a batch stayed pending for over 30 s.

**Cause.** A coordinator forwards to all holders at once, so on a slow uplink no copy arrives within the 12 s of an attempt. Every retry did the same.

**Fix.** After an attempt that ran out of time, the author sends the batch to one holder after another, until it has the quorum or 48 s have passed. The recheck and gossip deliver
the other copies. This needs no change of the protocol, unlike a timeout that doubles and travels in the header. A first version hedged after 6 s: at 10 kB/s two uploads then
always shared the link, and neither finished.

A holder still serves a request for only 12 s. So the largest record needs an author's uplink, and 3 holders' downlinks, of about 6 kB/s, which is below the lowest limit that a peer accepts.

**Tests.** `large_records_are_saved_when_every_peer_has_an_upload_limit`, `batch_is_saved_in_time_beside_holders_with_slow_uplinks`.

**Cost.** The author uploads 3 more copies of such a batch, and its quorum can include an acknowledgement that is 48 s old. One record of 64 kB takes 33 s at 10 kB/s (simulated).
