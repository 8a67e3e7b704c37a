# The OpenAPI document differed from the responses

**Found by** the client tester, a model.

**Symptom.** `last_address` was `int32`, the `Lumen-*` headers were absent, and neither a page with `columns` nor an error of a write fitted its schema. `Accept` ignored `q=0`. A body with `Content-Encoding: gzip` was signed and published compressed.

**Cause.** utoipa describes every `u32` as `int32`, also in ranges and IDs, and each handler declared only its own responses. No test validated a response.

**Fix.** `api/description.rs` widens the integers, and adds the error body to every failure and the headers to every binary page. utoipa's `uint32` is no standard format, so code generators would ignore it. A weight of 0 excludes a media type, and any encoded body gets `invalid_request`.

**Test.** `test_api_description.py` validates real responses against the document; 22 of its 28 cases fail with the previous release.

**Cost.** None.
