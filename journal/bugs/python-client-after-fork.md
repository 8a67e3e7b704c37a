# A Python client in forked processes returned other requests' responses

**Found by** the third clients tester, a model, with real processes.

**Symptom.** In a process pool, `write_record` returned `saved` for refused records, and `read_record` returned `None` for saved ones.

**Cause.** The processes shared the parent's open connection, and write results were matched by order alone.

**Fix.** A client opens its own connections in each process, and checks the ID of each result.

**Test.** `test_forked_processes_receive_their_own_responses` and `test_result_of_another_record_is_invalid`.

**Cost.** One comparison per result.
