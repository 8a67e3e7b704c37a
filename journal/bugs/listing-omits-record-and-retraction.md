# A listing had neither a record nor its retraction

**Found by** the check of release 0.3.0, once in 12,900 listings. The tester of the open leads, a model, repeated it with stalled and slow disks: 9 of 10 backups lacked both, with exit code 0.

**Cause.** A store takes a snapshot of its index, and then waits for the disk. If a record was gone by then and the index had a retraction, the store kept its vote, although the snapshot lacked that retraction. `GET /v1/local/ids` had the same gap between its snapshot and its reads.

**Fix.** A store has no vote at the address of any record that vanished, and the reader asks it again. That costs a probe and a short transfer, only during a withdrawal. `GET /v1/local/ids` looks such an address up in the present index.

**Tests.** `record_that_is_withdrawn_during_a_scan_is_replaced`, with and without a filter, and `record_that_is_withdrawn_after_the_snapshot_is_replaced_by_its_retraction`.
The checker had excused an omission once a retraction was submitted. It now requires the retraction in the page.
