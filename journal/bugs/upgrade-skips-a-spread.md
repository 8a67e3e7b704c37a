# The upgrade skipped the spread of a holder that had just returned

**Found by** the tester of the operator's tools, a model, on real processes.

**Symptom.** Under 0.3.0, a holder returned after a recovery, and all peers were upgraded within seconds. With every peer `complete`, up to 175 of its 200 records were `not_found` for 4 to 14 s.

**Cause.** A ledger marks a range for a spread when it first learns of a recovery. The migrated ledger knew that one already, and had no mark.

**Fix.** The migration marks every range that has an operator's recovery.

**Cost.** One more round per voter in the first catch-up of such a range.

**Test.** `records_await_a_spread_only_where_an_operator_has_recovered`.
