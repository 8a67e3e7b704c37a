# Recent images counted as replicas

**Found by** the second core tester, a model. 4 writers saved records in a partition and shut down during the transfer. 2 returned from disk images that were older than the partition, and reads were `not_found`.
A reviewer, a model, found the relatives by reading: an image of under 7 minutes passed in a catch-up, and one of under 15 after an outage.

**Cause.** Only the time of its claim dated a store, and claims are refreshed every 5 minutes.

**Fix.** Each request and response of a round has the sender's log extent. A process that has opened its log before an end that another process
reported has lost records, and its claims count as damaged. An intact store is never suspected, also if it was moved or copied.

| Other option | Why not |
|---|---|
| Require a claim from after the holder's return | Machines that fail together return with older claims too, so a mass failure would need `lumen recover`. |
| Detect a copy by its inode and ctime | A reverted block device keeps both, and a moved directory loses them. |
| Put the extent into acknowledgements | The author is usually no holder, so no catch-up would hear of it. |

**Tests.** `rules/reverted_stores.rs`, `returned_holders_end_the_wait_only_with_the_logs_that_they_had`, and `outdated_stores/recent_images.rs` in the simulator.

**Cost** (arithmetic). About 30 bytes per request and response. A check carries about 60 bytes per recently lost holder, and `slice.state` as many per fellow holder.

**What remains.** An image passes if no reachable holder has heard of a longer log. In run A, a holder crashes at time t. In run B, it goes on, acknowledges a record with two machines that are then silent or
offline, and is reverted to its disk of time t. If it has sent nothing to a reachable peer after t, every reachable disk and message is equal in both runs, and A must complete
(`known_issue_image_from_after_the_last_round_counts_as_intact`).

That argument does not cover the following cases, which stay open. None of their fixes was attempted. [Own writes and a restart](restart-hides-an-old-image.md) hide an image too.

| Case | Test | Possible fix |
|---|---|---|
| After an outage of over 10 holders, a peer finishes its checks before it hears of the extent. | `known_issue_image_beyond_the_forwarded_extents_counts_as_intact` | Forward the extents of all last holders while one is missing. The traffic grows with the cube of the holder count. |
| The holder sent only pings or acknowledgements after t, which have no extent. | `known_issue_image_counts_as_intact_if_its_witnesses_received_only_pings` | Add the extent to the first ping after it has changed. |
| The holder or its observers run 0.2.0, which neither sends nor stores extents. | `known_issue_image_that_runs_release_0_2_0_counts_as_intact`, for the holder | Count a holder as reverted if it has a known extent and sends none. Observers of 0.2.0 keep no evidence. |
| The observers crashed too, and lost up to 5 minutes of extents, which are stored only with the claims. | `known_issue_image_counts_as_intact_if_its_witnesses_crash` | Store `slice.state` after each round that shows a longer log, at one durable write per round. |
