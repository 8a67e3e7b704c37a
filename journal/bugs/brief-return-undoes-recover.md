# A brief return undid `lumen recover`

**Found by** the tester of the absence fixes, a model. 6 of 11 machines failed, and the operator ran `lumen recover`. One of the 6 ran for 5 seconds, and all misses were `unavailable` again.

**Cause.** [An earlier fix](departure-ends-merge.md) reports all offline separated holders as lost when a returned one departs. The dismissal did not remove them.

**Fix.** A dismissal removes the offline separated holders on its machines, at the operator's peer and at each neighbor.

**Test.** `brief_return_reports_no_dismissed_holder_as_lost`.

**Cost.** None.
