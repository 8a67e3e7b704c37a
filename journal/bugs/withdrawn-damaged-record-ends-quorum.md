# The withdrawal of a damaged record ended its quorum

**Found by** a model that read the voting code, and shown by a second one with a flipped byte in 2 of 4 copies.

**Symptom.** The retraction stayed pending, reads gave 503, and every export exited with 4 until `lumen recover`.

**Cause.** A voter that has lost a record gives no vote at its address until the record returns. A withdrawn record never does.

**Fix.** Every 2 s, maintenance ends the loss of each record whose matched retraction is stored. That needs a disk read, so it cannot run under the voting lock, where a returned record is noticed.

**Cost.** Nothing without a lost record. With one, its withdrawal takes up to 2 s longer.

**Test.** `withdrawal_of_a_record_that_half_of_its_voters_have_lost_keeps_the_quorum`.
