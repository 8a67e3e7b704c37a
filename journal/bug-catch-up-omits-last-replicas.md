# A catch-up omitted 2 machines although other replicas were gone

**Found by** a reviewer, a model, and a simulated seed, in which a range became `complete` without a record that was 28 s old.

**Cause.** Omitting 2 machines assumes 3 replicas among the online holders. An emptied own store and holders that had just vanished counted toward them.

**Fix.** Each peer remembers the holders that it has lost without a handoff for 10 minutes, and a source sends them. They count as omitted until they are back with their stores.

Counting every returned holder without a recent claim failed the tests with 2 stalling holders. It also caught peers that had handed off, or had crashed before their first claim.
Both are exempt, so an image from the last 15 minutes, or from before the store held the range, still counts as intact
(`known_issue_image_from_the_last_minutes_counts_as_intact`).

A view of 256 neighbors also counted as the whole ring, so an address beyond it could complete with no holder checked. Such an address stays `syncing` until it is withdrawn.
That was found by reading; `view_of_the_maximum_size_covers_only_its_known_range` tests it.

**Tests.** `tests/rules/lost_replicas.rs`. The model judges `complete` again when the own replica of a recent record is lost.

**Cost.** After 2 recent losses, which is usual under churn, a catch-up waits for a crashed holder until membership removes it, about 15 s. It waits for a stalling
one for as long as such losses continue. Neither was measured.
