# Listings exceeded the limit on responses

**Found by** the clients tester, a model.

**Symptom.** Unread responses to `POST /v1/new-records` held 250 MiB instead of 64 MiB. One page with 128 columns had 249 MiB.

**Cause.** Every POST was exempt from the limit, as a request with an effect. Columns were computed after the page's size was fixed, and each can repeat one large field.

**Fix.** The two queries that use POST are not exempt. A page ends once its columns have 4 MiB.

**Tests.** `unread_responses_of_incremental_listings_are_bounded` and `page_ends_early_if_its_columns_repeat_a_large_field`.

**Cost.** A page's columns are computed once more. The records beyond a shortened page are fetched again.
