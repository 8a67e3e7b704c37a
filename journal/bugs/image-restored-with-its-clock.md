# Open: an old image whose clock is restored with it

**Found by** the developer of the claim clock, a model, by reading. It was not run on real processes.

All last holders return from old images, and their network time is also that of the images. The outage then measures 0, and the restored stores reuse
the claim times of the true history. A store of that history exposes them while its claim is over 15 minutes ahead of theirs. After they have run
that long, it does not, and records that only offline machines have are `not_found`.

**Tried.** Periods that the claim clock skips became gaps, which covers the early return. A full fix needs a random ID per resumption, and a rule that joins the IDs of peers
that resume together; [the options](claims-ordered-by-wall-clock.md#options) say why that was not built.

A fix is possible: the restored store was complete at the time of the witness's claim, and neither listed the other. No store keeps its past holder sets, and a healed partition
leaves the same pattern, so that rule was not built either.

**Second attempt.** Each resumption without a source left an empty gap, and a claim from over 15 minutes later had to have a gap near it. In the rules tests, that exposed an image of a running peer.
It failed for an image of a stopped peer, which is the usual backup: the true history resumes from the same bytes at about the same time, and has the same gap. It was not kept, also because claims
of 0.2.0 lack such gaps, and would block ranges after an upgrade.

[Log extents](old-images-end-separation.md) expose the image only if a witness is there before it becomes complete. Afterward, it equals a store that was restored and has caught up from the true history.
File identity does not help: an image that includes its clock is one of a whole disk, with the same inodes.

**Test.** `known_issue_image_whose_clock_is_restored_with_it_outlives_its_evidence`.
