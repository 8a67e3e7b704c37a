# A write from a fast clock could not be withdrawn

**Found by** the core tester, a model.

**Symptom.** An offline laptop with a fast clock took a write. With the correct clock, `lumen withdraw` exited with 1, and the record was published once its timestamp was due.

**Cause.** A retraction has its target's timestamp, so the ingest path refused it as future.

**Fix.** A client's matched retraction of a stored record or a known write passes whatever its timestamp. The target is erased at once. The retraction stays pending until it is due, because a peer with an equally fast clock may have the target.

**What remains.** Until then `lumen withdraw` and `lumen leave` exit with 4, and the status lists `future_writes`.
Exit code 0 would claim a save. No holder may take the retraction earlier: it cannot tell it from any other future record, and every vote is bounded by a timestamp. Dropping the retraction would leave the target on a peer with an equally fast clock.
`known_issue_retraction_of_a_future_write_stays_pending` shows it.

**Test.** `pending_write_from_the_future_is_withdrawn_and_never_published`.
