# Wrong write results after damage to both the log and `pending.ids`

**Found by** a model, as a limit of [the second copy of pending IDs](destroyed-write-has-no-status.md).

**Symptom.** A destroyed pending write got 404, which says that the peer never took it. A pending resubmission was `saved` by its revoked receipt.

**Cause.** Both copies of the ID were gone, and the peer answered from what remained.

**Fix.** A third copy would only move the limit, so the peer detects the loss by a count, and stops relying on what remains.

- While it reports lost writes without IDs, an unknown ID gets `storage_error`, with a message that it may be lost. `lost` itself is impossible: no byte on the disk depends on the ID,
  so the peer cannot tell it from one that it never took.
- While a resubmission is pending, `log.end` has the number of revocations. If a start finds fewer, all stored own records return to the outbox, and are saved again.

If the count is destroyed as well, nothing shows that the request was made: the directory equals one that was damaged before it.

**Tests.** `write_whose_id_is_destroyed_is_not_reported_as_never_taken` and `resubmission_whose_id_is_destroyed_stays_pending`. `identified_revocation_leaves_the_other_receipts_valid` is the control.

**Cost** (arithmetic). One more fsync per request with a pending resubmission, and 16 B of snapshot for each. After such damage, saved writes are `pending` until they are sent again.
That can also follow a lost snapshot while a resubmission is pending, because compaction drops the older revocations that a rebuild would count.
