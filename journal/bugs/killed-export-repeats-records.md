# A killed cursor export repeated its records

**Found by** the client tester, a model. It was a known issue.

**Cause.** The output appears before the cursor is replaced, and the next run could not tell whether it had.

**Fix.** Before the output's rename, `FILE.lumen-receipt` gets its path and hash, and the checksums of the cursor and its update. The next export commits that update if all of them match.
Taking the absence of the partial file as proof would also cover a moved output, but would skip records after a user deletes the remains of a failed run.

**Cost.** One more pass over the output and two syncs for each cursor export; not measured. A script that reads only the outputs of runs with exit code 0 must delete the output of a failed one, or it misses those records. A kill just after the cursor's rename always had that effect.

**No fix possible** for an output that is moved before the next run: that leaves the same files as a deleted one, whose records must be written again.

**Tests.** `cursor_repeats_no_record_of_a_failed_run_whose_output_exists` and `interrupted_update_is_committed_only_beside_its_unchanged_output_and_cursor`.
