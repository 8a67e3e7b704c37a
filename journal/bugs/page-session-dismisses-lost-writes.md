# A page session could dismiss lost writes

**Found by** the API tester, a model, on real processes. `POST /v1/lost-writes/dismiss` accepted a session token, although the page does not use it.

**Cause.** The route was among those of the page.

**Fix.** It needs the API token.

**Test.** `test_session_is_limited_to_the_requests_of_the_page`.

**Cost.** None.
