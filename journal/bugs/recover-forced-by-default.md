# Recoveries ran without the guard against a partition

**Found by** the operator tester and the lineage tester, both models, on real processes of 69876ded.

**Symptom.** With 4 of 9 peers online, `POST /v1/recover` gave up the other 5, and their saved records were 404. So did `?dry_run` without a value. Two new peers that were cut off recovered without `--force`.

**Cause.** The API's `force` was true by default. A parameter without a value counted as absent. A peer with an empty ledger remembered only itself, which was reachable.

**Fix.** `force` is false by default. Every endpoint refuses a boolean parameter that is not `true` or `false`; the OpenAPI document says which are boolean. A peer that remembers no voter and no former holder needs force.

**Cost.** Programs that relied on the default must pass `force=true`, and a ring of only new peers needs `--force`.

**Tests.** `recovery_of_a_minority_needs_force_in_the_command_and_the_api` and `new_peers_without_a_member_save_their_writes_after_new_network_and_recover`. Both had asserted the old behavior.
