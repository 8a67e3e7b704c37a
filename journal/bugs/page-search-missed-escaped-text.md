# The search for own records missed nested text with JSON escapes

**Found by** the client tester, a model.

**Symptom.** `Liège` found nothing in a GeoJSON file from Python, which writes `Li\u00e8ge`. Names of nested fields matched.

**Cause.** Only top-level strings were decoded.

**Fix.** `extract_values` decodes each scalar at any depth. It reads tokens, because a parsed value would respell numbers and limit the depth.

**Test.** `words_are_found_in_the_decoded_values_at_any_depth`, and `test_search_finds_nested_text_with_escapes`, which fails with the previous release.

**Cost.** A search of 100,000 records took 360 to 410 ms of CPU time in the dev profile, against 200 to 250 ms for the previous release build.
