# Saved writes reverted to pending after a log truncation

**Found by** the tester of the quota and transfer fixes, a model.

**Symptom.** A peer started with a truncated log and saved the surviving pending writes. After another SIGKILL, they were `pending` again.

**Cause.** An entry of `pending.ids` revokes a receipt that precedes its log position. Recovery clamped the positions to the truncated log's end only in memory,
so the next start read the original ones and revoked the new receipts.

**Fix.** Recovery replaces the file with the clamped positions before any append.

**Test.** `receipt_after_a_truncation_survives_a_restart`.

**Cost.** One file replacement at such a start. If it fails despite the reserve, the peer logs a warning, and may have to save those writes again.
