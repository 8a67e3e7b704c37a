# The upgrade skipped the spread of a holder that had just returned

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** Under 0.3.0, a holder returned after a recovery, and all peers were upgraded within seconds. With every peer `complete`, up to 175 of its 200 records were `not_found` for 4 to 14 s.

**Cause.** A ledger marks a range for a spread when it first learns of a recovery. The migrated ledger knew that one already, and had no mark.

**Fix.** [Every start spreads in recovered ranges](returned-log-file-not-spread.md), which has the cost and the test. A first fix in the migration was deleted for that.
