# Listings exceeded the limit on responses

**Found by** the clients tester, a model.

**Symptom.** Unread responses to `POST /v1/new-records` held 250 MiB instead of 64 MiB. One page with 128 columns had 249 MiB.

**Cause.** Every POST was exempt from the limit, as a request with an effect. Columns were computed after the page's size was fixed, and each can repeat one large field.

**Fix.** The two queries that use POST are not exempt. A page ends once its columns have 4 MiB.

**Tests.** `query_by_post_is_not_exempt_from_the_response_limit` and `page_ends_early_if_its_columns_repeat_a_large_field`.
A test with stalled connections passed without the fix, because the peer evicts them after 2 s.

**Cost.** A page's columns are computed once more. The records beyond a shortened page are fetched again.
