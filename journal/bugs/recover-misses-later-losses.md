# `lumen recover` exited with 0 while a range had no quorum

**Found by** the independent check of 0.3.0, and repeated by the tester of leads, both models.

**Symptom.** More voters died during the recovery. It waited 34 to 43 s for them and exited with 0, and 25 to 41% of the ring had no quorum.

**Cause.** It inspected the ring only before its passes.

**Fix.** It inspects again at the end, and reports each further range as a failure. It does not recover them, because the operator has not seen whom that would abandon.
A finding is checked once more after 8 s, so that a change of voters is not taken for a loss.

**Cost.** One more walk of the ring per recovery that changes something, and two with 8 s between them if a range is lost.

**Test.** `recovery_reports_a_range_that_loses_its_quorum_meanwhile`.
