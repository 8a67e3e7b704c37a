# Export ignored a time zone and misreported invalid usage

Found by the clients tester, a model, with real processes.

**Symptom.** `--until 1970-01-01T01:00[Europe/Brussels]` was read as UTC. `--where x` exited with 1 instead of 2.

**Cause.** The parser of civil times discards a zone, and options were validated after the command line was parsed.

**Fix.** A time with a zone is parsed as such. Invalid options are usage errors, before any request.

**Test.** `export_applies_exact_bounds_and_time_zones`, and the invalid options in `crates/lumen/tests/processes/queries.rs`.

**Cost.** None.
