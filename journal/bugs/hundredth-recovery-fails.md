# The 99th recovery of a range failed for good

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** A sole surviving machine needs `lumen recover` after each restart. From the 99th, every recovery failed with a false cause, also after new machines had joined.

**Cause.** A store refuses a recovery at 100 lineages, so that its ledger stays decodable. It forgot a dormant lineage only when it withdrew from the range.

**Fix.** A recovery makes it forget all but the latest 32 dormant lineages, by the rule of a withdrawal: it keeps their origins, and raises its vote floor above them. The successor still names them, so they start dormant if they return.

**Cost.** A lineage that is over 32 recoveries old loses this store's vote. The model check does not reach that many. Each lineage still names all earlier ones, at 8 bytes each.

**Test.** `sole_machine_recovers_after_each_of_many_restarts`.
