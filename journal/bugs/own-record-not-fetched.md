# A damaged own record outside the slice was never fetched again

**Found by** the storage, operator and page testers, all models.

**Symptom.** `lumen scrub` said that 10 damaged records would be fetched again. They stayed missing, and after a restart the peer listed no problem.

**Cause.** Damage only restarted the catch-up of the slice. In a large ring, nearly every own record lies outside it.

**Fix.** `writes/refetch.rs` fetches every own record whose ID the store knows and whose bytes it lacks, with a backoff of up to 128 s. The store keeps only
an ID prefix, so it lists one record at that prefix; a read needs the whole ID, and a sync round declines records outside the slice. It also tries lost pending
writes, which a holder may have received, and records whose receipt was lost with them. Both are then saved again.

**Test.** `damaged_saves_outside_the_slice_are_fetched_again`.

**Cost** (arithmetic). One listing step per missing record, 16 at a time: about 50 records per second on home links. A record that nobody has costs one step every 128 s without end.
