# A retraction was saved before its correction

**Found by** the tester of corrections and withdrawals, a model.

**Symptom.** A laptop corrected 1,500 rows offline with `--replace`, reconnected, and was lost while it sent. 279 to 357 observations then existed in neither version.

**Cause.** The import waited only until the corrections were on its own disk, and the outbox sends in ID order. `withdraw --successor` accepted a pending successor too.

**Fix.** A retraction with a successor is signed only once that successor is `saved`. Otherwise `withdraw` fails, and an import exits with 4 and is listed as unfinished until it is repeated.
A successor from an earlier run or another machine is submitted first, because only a submission waits and only an own record has a receipt.

Two options were rejected. Holding the retraction in the outbox fails: once stored, it erases the own copy, and rounds spread it. Letting the peer sign it later needs a stored plan, and the
file may have been changed back by then: the peer would withdraw a row that a later import had reported as published.

**Tests.** `replacement_withdraws_a_record_only_once_its_correction_is_saved`, `withdrawal_names_only_a_saved_successor_and_never_changes_it`.

**Cost.** An offline correction takes a second command, and both versions are public in between. A retraction without a successor is still signed at once, so an edit that the import cannot pair with its old row has no such protection.

**A second case,** left open by the first fix and found by its developer, a model. An edit of over 3 cells without a key is not paired: it is a row that is gone and a new one, and its old record went at once.
Such a record now waits while a new row that succeeds no record is pending. A private row does not wait, and neither does a deletion beside only paired corrections.
The test is `replacement_keeps_a_record_while_an_edit_that_it_cannot_pair_is_pending`.

**A third case,** found by reading, by a model. After a formula has renumbered the keys, a record's successor is another observation, and its own row can still be pending under a new key.
So pairing no longer matters: every withdrawal of a saved record that is not private waits until no row of the file is pending. One pending row thus defers all corrections, and deletions too: after a deletion, the last key looks deleted, although its row has moved up.
The test is `replacement_keeps_a_record_whose_row_is_pending_under_another_key`.

**A fourth case,** found by the import tester, a model, on real processes. A private row had taken the row number of another record, which was withdrawn at once while its new version was pending.
Only equal cells, a UUID, a URI or a serial number now exempt a record from the wait: `offline_replacement_keeps_a_record_whose_short_key_a_private_row_has_taken`.
The cost is that an edited private row with a short key waits too. **Open:** nothing identifies the record of a renumbered private row, so it stays public until the command is repeated online: `known_issue_offline_replacement_defers_a_renumbered_private_row`.

**Open: long row numbers.** The last tester, a model, repeated the renumbered case with keys from 1000001 on real processes, and lost 135 of 2,399 observations. `is_proven_private` takes such a serial number as proof.
Only a UUID or equal cells should count; an edited private row with a serial number would then wait too. That was not tried. Test: `known_issue_offline_replacement_withdraws_a_record_whose_long_number_a_private_row_has_taken`.
