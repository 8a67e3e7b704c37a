# A repeated option lost its first value

**Found by** the API tester, a model, on real processes. `export --author A --author B`, or two `--area` boxes, wrote 50 of 100 records and exited with 0.

**Cause.** `args_override_self` applied to every command, so the last value won, also for import options such as `--private-rows` and `--last-line`.

**Fix.** Only `run`, to whose options a cluster appends those of its user, and the global options keep that rule. Elsewhere a repetition exits with 2; the HTTP API refuses it too. Several authors or boxes in one listing would be a new feature.

**Test.** `repeated_option_with_one_value_is_refused`.

**Cost.** A script that overrides an option by repeating it must pass it once.
