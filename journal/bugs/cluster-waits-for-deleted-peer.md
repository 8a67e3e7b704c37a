# `cluster up` timed out after a peer's directory was deleted

**Found by** a developer, a model, once in a run of the operator tester's script.

**Symptom.** `cluster up` waited 10 minutes, exited with 1 and killed all peers. That did not repeat in 55 runs in which the peers stopped together or 0.2 s apart. It repeated in 2 of 2 runs in which they
stopped 12 s apart, the deleted one last. The first failure left no log, so its cause may differ.

**Cause.** The deleted peer was the last holder, so the others rightly wait for it or for `lumen recover`. But `up` waited for `complete`, and then killed the peers that `recover` needs.

**Fix.** If a peer starts with an empty directory, and one lists `possible_loss` for 30 s, `up` leaves the cluster running, names the `recover` command and exits with 4.
It does not run `recover` itself, because the deleted peer may have had saved records, and a backup of it may exist.

**Test.** `cluster_without_its_last_holders_keeps_running_for_a_recovery`.

**Cost.** One status request per peer every 5 s during such a start.
