# 0.2.0 authors delayed upgraded authors at a holder with a download limit

**Found by** the tester of the quota and transfer fixes, a model.

**Symptom.** Beside two busy 0.2.0 authors, a holder received 3 to 4 times its download limit. Each write of an upgraded author whose quorum needed it took 30 s.

**Cause.** The [backoff notices](writes-exceed-download-limit.md) replaced the late acknowledgement, which was the only backpressure on a 0.2.0 sender.
The limiter's debt reached its maximum, and only upgraded senders waited for its repayment.

**Fix.** The holder stores the notices that it sends in datagrams. A request that arrives before its sender's delay has ended waits until then, for at most 4 s.
Passing every write through the limiter was rejected: that also delays conforming senders, and queues acknowledgements behind pushes.

**Test.** `download_limit_holds_for_a_sender_that_ignores_backoff_notices`.

**Cost.** A conforming sender's requests that were in flight during a notice wait too. A push has no response, so those of 0.2.0 peers can still exceed the limit.
