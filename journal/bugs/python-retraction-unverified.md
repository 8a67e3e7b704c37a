# The Python client returned unverified and unrelated retractions

**Found by** the tester of the open leads, a model, with a proxy that altered responses. No real peer sent one.

**Cause.** `read_table` wrapped the retractions of a page without verifying them, although callers delete their targets. `read_record` did not compare a retraction's target with the requested ID.

**Fix.** The only way from JSON to a retraction now verifies it. `read_record` compares the targets, and a listing refuses the unmatched form. Each retraction of a table costs one verification.

**Test.** `test_invalid_and_unrelated_retractions_are_refused`.
