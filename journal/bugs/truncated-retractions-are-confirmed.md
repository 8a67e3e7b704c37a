# A confirmed `withdrawn` omitted saved retractions

**Found by** the tester of the core, a model, on real processes.

**Symptom.** With 300 retractions of one record, a peer that was no holder returned 256 of them as confirmed. A holder returned all.

**Cause.** A voter cut its list at 256, and still gave its vote.

**Fix.** A cut list has no vote, so the answer is marked as unconfirmed. It costs nothing below that limit. Paging was not built: only the record's author can sign that many.

**Test.** `withdrawal_with_more_retractions_than_a_response_holds_is_unconfirmed`.
