# Review of the changed tests from 0f20243 to 27ad203

Two models that wrote none of them read the diffs. They ran nothing, and no tester has tried these fixes on real peers. Tests that are not listed are at least as strict as before.

| Test | Objection |
|---|---|
| `responses_that_span_an_own_pause_indicate_no_saturation` | Weaker than the expected failure that it replaces, which required the removal of a failed peer within 60 s. It checks only the queuing delay. |
| `recover_ends_the_suspicion_of_neighbors_only_for_the_machines_that_its_peer_misses` | Its assertions are unchanged, but its set-up relies on an open bug: a merge passes no suspicion on. |
| `author_with_a_download_limit_saves_at_holders_of_release_0_2_0` | Stricter, but it has no control without a limit, and its mock decodes no sketch. |
| `rows_of_an_interrupted_import_do_not_make_its_other_rows_similar` | It leaves no row of the first import unpublished, and reads a file that the running import later deletes. |
