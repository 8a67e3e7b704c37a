# A filtered export downloads every retraction

**Found by** the client tester, a model, on real processes.

**Symptom.** After another author had withdrawn 40,000 records, an export of 10 records received 3.6 MB instead of 98 kB, and so did each run of its cursor.

**Cause.** A retraction matches every filter. Its target is erased, so a holder cannot tell whether that matched, and the reader needs the retraction to omit a lagging holder's copy.

**Fix.** The first store of a step omits a retraction unless the reader knows its target, or the store still has it. The omitted ones remain among its candidates, so the other voters do not send them either.
Only a record that another voter adds can then be withdrawn unnoticed, and in that case the step is repeated with all retractions. `retractions=true` keeps its meaning, so the export passes the new `known_targets_only`.

**Cost.** Two fields in the scan messages. A step whose voters differ by a match, or by a record without the field, runs twice. Holders still read the retractions. On real processes, the three runs now receive 93, 72 and 72 kB.

**What remains.** A backup, `--from-manifest` and a cursor with `FILE.unsaved` need retractions of IDs that they do not send, and get all. The Python client does not pass the parameter.

**Tests.** `filtered_listing_transfers_only_the_retractions_of_known_ids` (811 kB without the fix), `omitted_retraction_still_withdraws_the_copy_of_a_lagging_voter` and `filtered_cursor_reports_the_withdrawals_of_saved_and_unsaved_ids`.
The second one first passed without the repetition, probably because the voters that agree answer first. It now stops them.
