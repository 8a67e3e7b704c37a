# A damaged store was its own evidence

**Found by** the storage tester, a model, on real processes. The last online holder lost its log or one byte, became `complete` with three new peers,
and answered `not_found`. An empty export exited with 0.

**Cause.** Damage reset the chunk state and kept `stored_through`, so the store closed its own outage.

**Fix.** Damage lowers `stored_through` to just above the minimum, also in withdrawn ranges. The minimum itself would let the store withdraw its
intact records. The store repeats its finding at each start until the lowered claim is durable.

That alone would leave a range waiting for `lumen recover` even after the intact holders of an orderly shutdown return, because only the last peer is in the
last holder set. So all of `departed_ids` together can replace last holders that are too few to have saved a record.

**Tests.** `damaged_last_holder_is_no_evidence_also_after_a_restart` and `damaged_last_holder_completes_with_all_holders_that_departed_before_it`.
On real processes, the lost log, the flipped byte and a killed first start each give 503 and exit code 4.

**Cost.** If every last holder is damaged in one chunk, that chunk needs `lumen recover`.
