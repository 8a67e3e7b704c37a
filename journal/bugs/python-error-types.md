# The Python client raised other errors than `LumenError`

Found by the clients tester, a model, with real processes.

**Symptom.** A machine ID with U+2028, or a response of another server, raised `JSONDecodeError`. An overlong URL raised `httpx.InvalidURL`.

**Cause.** Results were split at Unicode line breaks, and parse errors were not converted.

**Fix.** The client splits bytes, requires one result per record and the requested media type of a page, and converts both errors.

**Test.** The last three tests of `clients/python/tests/test_failures.py`.

**Cost.** None.
