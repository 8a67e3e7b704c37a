# Responses shared an upload limit until all of them had expired

**Found by** the limits tester, a model, on real processes. A ticket's peer with an upload limit of 20 kB/s admitted about 10 of 250 joiners, and then none.

**Cause.** Up to 1,024 responses paid for the limit in turns, a kilobyte at a time, and each was sent only when it was paid in full. So all ended together, long after their requesters had given up.

**Fix.** The large responses of a service pay one after another, and small ones pass them. A response that has not started after half of its request's remaining timeout, or ended after all of it, is replaced by `Busy`. One that needs a stream pays nothing.

Paying for a whole response at once was rejected by arithmetic: 34 kB would put membership's guaranteed 3 kB/s in debt for 11 s, and its heartbeats with it.

**Test.** `upload_limit_is_spent_on_responses_that_arrive_in_time`: with 30 requesters, over two thirds of the limit go to responses that arrive in time.

**Cost.** A response that the limit cannot admit within the timeout is never sent. Its requester had stopped waiting for it before, too.
