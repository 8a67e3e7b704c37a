# Commands blamed other machines or the disk

**Found by** the operator tester, a model.

**Symptom.** On a paused peer, `coverage`, `recover` and `leave` named the others as missing. `leave` of an empty voter without a quorum advised `ddrescue`. Against a running peer of an earlier release, commands reported a missing field, and `withdraw` exited with 3, as for an absent record.

**Cause.** None of them read the status. `leave` took every failure without a count for a disk fault. An unknown path has the code `not_found`.

**Fix.** They name the pause. The first fix also made the API refuse a recovery there. That broke programs for no gain, because a paused peer recovers nothing anyway. `leave` blames the disk only if the status does. The client treats an unknown path as an invalid response, whose message advises a restart with the same release.

**Test.** `exit_codes_distinguish_error_usage_absence_and_pending`, `leave_of_an_empty_voter_without_a_quorum_does_not_blame_the_disk` and `missing_endpoint_is_no_missing_record`.

**Cost.** One or two local requests per command.
