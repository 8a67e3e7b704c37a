# An interrupted withdrawal left no trace

**Found by** the page tester, a model.

**Symptom.** After a restart during the withdrawal of 400,000 records, 367,232 stayed public, and neither the page nor `lumen status` said so.

**Cause.** Only imports reported to the import log.

**Fix.** A withdrawal is an entry of that log, and the problem `unfinished_withdrawal` until the same request is repeated or it is dismissed. It runs even if the log cannot be written.
The peer does not resume it: a user who pressed Ctrl-C may have noticed a mistake, and a withdrawal is final.

**Tests.** `test_interrupted_withdrawal_is_a_problem_until_it_is_continued` in the browser.

**Cost.** Three small durable writes for each withdrawal. The command took 29 to 42 ms of CPU time for one record and 2.8 to 3.0 s for 100,000, against 29 to 33 ms and 2.6 to 2.8 s for the release build of 69876ded (3 alternating runs, 4 real peers, busy machine). `GET /v1/imports` has entries that are no imports.
