# A catch-up omitted 2 machines although other replicas were gone

**Found by** a reviewer, a model, and a simulated seed, in which a range became `complete` without a record that was 28 s old.

**Cause.** Omitting 2 machines assumes 3 replicas among the online holders. An emptied own store and holders that had just vanished counted toward them.

**Fix.** Each peer remembers the holders that it has lost without a handoff for 10 minutes, and a source sends them. They count as omitted until they are back with their stores.

Counting every returned holder without a recent claim failed the tests with 2 stalling holders. It also caught peers that had handed off, or had crashed before their first claim.
Both are exempt, so an image from before the store held the range counts as intact. A source also sends the time of each loss, which exposes an image whose claim was over 7 minutes old then
(`image_whose_claim_was_overdue_at_its_loss_counts_as_omitted`).

**Second fix.** A reviewer, a model, noted that a source's round with the stalling holder settles the matter if it started after the losses. Sources send those rounds, and such a holder is omitted
(`catch_up_after_losses_omits_a_holder_only_if_its_source_has_had_a_round_with_it_since`). That adds about 40 bytes per round of the last 5 minutes to a claim with losses (arithmetic).
[Log extents](old-images-end-separation.md) expose more recent images.

**Two cases stay open, because two promises conflict.** In run A, a holder stalls for good and has nothing that the others lack, so `complete` is due in 30 s. In run B, it is
slow for over 30 s and has the last replica. It has finished no round with any peer since the losses in either run, so every other peer is in the same state, and the one that catches up acts alike in both.

- After 2 known losses, it waits, and A is late (`known_issue_stalling_holder_delays_a_catch_up_after_two_losses`).
- After its own restart, it does not, because every restart would then wait. An image from just before its last acknowledgement has the same bytes as a disk that crashed
  at that moment, and only the author and the 2 silent holders know of the write. So B lacks that record until they answer (`known_issue_image_from_after_the_last_round_counts_as_intact`).

A view of 256 neighbors also counted as the whole ring, so an address beyond it could complete with no holder checked. Such an address stays `syncing` until it is withdrawn.
That was found by reading; `view_of_the_maximum_size_covers_only_its_known_range` tests it.

**Tests.** `tests/rules/lost_replicas.rs`. The model judges `complete` again when the own replica of a recent record is lost.

**Cost.** After 2 recent losses, which is usual under churn, a catch-up waits for a crashed holder until membership removes it, about 15 s. It waits for a stalling
one for as long as such losses continue. Neither was measured.
