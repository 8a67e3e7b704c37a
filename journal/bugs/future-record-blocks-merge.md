# A future-dated own record blocked the withdrawal after a merge

**Found by** a reviewer, a model. A peer of an isolated group kept the whole ring after the heal if it had an own record dated a day ahead.

**Cause.** A range is withdrawn only once it is uploaded to the other ring. The upload offered every record, and one beyond the receiver's timestamp limit fails the whole round.

**Fix.** The upload omits records beyond the own timestamp limit, as a handoff does. The withdrawal announces them, and the handoff delivers them once they are admissible.

**Test.** `future_own_record_prevents_no_withdrawal_after_a_merge`.

**Cost.** One pass over the index entries of the range per upload.
