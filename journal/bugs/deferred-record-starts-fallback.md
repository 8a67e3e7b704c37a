# A failed concurrent round started the salted fallback

**Found by** `round_requests_no_record_whose_matched_retraction_is_stored`, after unrelated changes of timing: a peer received 140 records that it had withdrawn.

**Cause.** By the trace and the code, the responder left records to an abandoned round that still waited for its disk. That round failed, so the final digests differed. The initiator took that for a collision and ran the fallback, which has no offers.

**Fix.** A side that lacks such a record sends no digest, and the initiator repeats the ordinary round once. The same test passes again.

**Cost.** An initiator whose own deferred record is missing now also repeats the round once, instead of failing at once.
