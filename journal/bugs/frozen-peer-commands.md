# Commands waited without end for a frozen peer

Suspected by a tester, a model, and confirmed by reading the code.

**Symptom.** A request to a stopped process never ended.

**Cause.** The client had no timeout.

**Fix.** During a request, the client requests `/health` every 5 s, and fails after two consecutive timeouts of 25 s. A limit on the request itself would end long operations. The second clients tester, a model, found that the request that starts an import lacked this; all requests share one function since.

**Test.** `request_to_frozen_peer_fails`, `import_at_frozen_peer_fails` and `long_request_to_responsive_peer_finishes`.

**Cost.** A command fails if its peer is suspended for a minute.
