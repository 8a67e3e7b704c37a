# Four small chunked requests blocked all writes

Found by the clients tester, a model, with real processes.

**Symptom.** Up to 98 of 160 batches of 110 bytes got 429.

**Cause.** A body without a declared length reserved the maximum of 16 MiB.

**Fix.** Its reservation grows with the bytes that arrive. Chunks are copied into one buffer, so that tiny chunks need no memory of their own.

**Test.** `chunked_bodies_are_charged_only_their_received_bytes`.

**Cost.** A chunked request can get 429 in the middle of its body. Nothing is stored then.
