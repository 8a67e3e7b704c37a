# A holder that had reported records counted as silent

**Found by** the core and clients testers, and a review of the source; all are models.

**Symptom.** An export exited with 0 and had 25 of 2,500 saved records, although two online holders had reported the rest. A filtered export omitted its only match.

**Cause.** A proof may omit 2 silent machines, and every holder without a final answer counted as silent. That included a holder whose transfer took over 4 s,
whose filtered scan ended early without a match, whose upload limit delayed its response, whose disk read failed, or whose record was ahead of the reader's time.
Lineages beyond 64 in an answer were ignored.

**Fix.** The requests of a read or a step share a `RequestGroup`, which keeps each report until its holder has delivered. A read error, a record from the future and
too many lineages are vetoes. A short page shortens the step. A holder that was more than a page ahead must answer for 10 minutes, because one lost probe would
hide it in the next step. I first counted any holder with over 4 further records as ahead; a test with two suspended holders then had uncovered ranges for no reason.

[A second fix](proof-omits-known-holders.md) covers smaller sets, repeated listings and wholly silent holders.

**Tests.** In `reads/slow_links.rs` of the simulator: `listing_waits_for_the_only_two_holders_of_records_over_a_slow_link`,
`only_two_holders_of_a_record_are_not_silent_under_an_upload_limit`, `holders_that_report_records_and_never_deliver_leave_the_range_uncovered`,
`filtered_listing_continues_the_short_pages_of_slow_disks`, `slow_holders_are_awaited_after_the_third_replica_is_lost`,
`holder_that_cannot_read_a_record_prevents_its_absence` and `record_that_is_ahead_of_the_reader_is_not_reported_absent`. Also `answer_with_too_many_lineages_prevents_the_proof`.

**Cost.** A holder that dies after its report leaves the step uncovered after 20 s. One that lies can do so for good, as it can with a false veto.
That has no fix: a holder that reports a false difference and stalls sends the same messages as one that has the only copy and a failing link. The range must stay uncovered in the second run.

One reproduction seemed to hang. It lists 15,000 records of 605 B through a reader that is limited to 10 kB/s and also catches up, which needs at least 907 s (arithmetic).
On real processes it advanced with every page, and listed all records in about 26 minutes. The script had been stopped earlier.
