# The page showed withdrawn records as saved or public

**Found by** the page tester, a model, in Chromium with real processes.

**Symptom.** A look-up without a quorum said "Try again later" for a withdrawn record; an open one showed "Write status: undefined" or "saved". Searches, dataset counts and "still pending" kept their old state. A retraction was a green "saved" row with its target's short ID, and counted as "written here". A Replace that only withdrew was "0 records saved", and `lumen imports` counted refused records as saved. A deleted upload had "expired". A preview with another timestamp column did not say that published timestamps stay.

**Cause.** Each panel was loaded once, and nothing in the status told the page of a withdrawal. The import log had only the counts of the plan. The upload slot kept no cause.

**Fix.** The status has `withdrawn_write_count`. With the count and size of the own records it is one version, by which the look-up, the search and the datasets reload themselves. The search of the network is costly, so it is only marked as outdated. A write result `refused` means withdrawn, with or without a quorum. The log gets the final `withdrawn_count` and `refused_count`, and the slot remembers the upload that a withdrawal deleted.

The query tester, a model, then found the warning of a missing quorum above a write that the page had updated to `saved`. The look-up now reads the record again at that change (`test_unconfirmed_record_is_read_again_once_its_write_is_saved`).

**Not reproduced.** One withdrawal took 98 s after 5 peers were killed. With 5 of 8 killed, the search and the count took under 1 s, and the withdrawal waited its 45 s for a quorum.

**Rejected.** An exact count of own records without retractions needs a new total in the index snapshot, so the page names the withdrawals beside the count.

**Test.** `test_withdrawn_states.py`. It also covers the Withdraw button that a long dataset name pushed off a phone's screen.

**Cost.** A displayed search is repeated after each write, with pauses of 10 times its duration, up to 30 s.
