# A mistyped ID withdrew another record

**Found by** the tester of corrections and withdrawals, a model, and the client tester, a model.

**Symptom.** An ID with a wrong last digit withdrew the own record with the same first 32 digits, with exit 0.

**Cause.** The peer looks own records up by ID prefix, and the withdrawal took that result.

**Fix.** A requested ID is compared whole, with records and with the targets of retractions.

**Tests.** `id_that_shares_only_its_prefix_with_a_record_is_unknown`.

**Cost.** None.
