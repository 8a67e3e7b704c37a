# A catch-up omitted holders on the strength of outdated checks

**Found by** a reviewer, a model, in the model check at `5,2,2,1:Slowness+FounderImage`. It was not run on real processes.

**Symptom.** The founder acknowledges a record and returns from its first image, while the other two replicas are slow. A peer then became `complete` without the record.
The check stops at its first counterexample, and each fix uncovered the next one. Only the third needs a founder.

| Cause | Fix | Test in `rules/lost_replicas.rs` |
|---|---|---|
| A peer checked a holder that had lost its replica. That holder caught up, so nobody reported its loss any more, and the old check counted as one with a replica. | Such a holder counts as lost until it is checked again. | `holder_that_was_repaired_after_its_check_is_checked_again` |
| A check with a complete holder was only suspended while that holder was not complete. It counted again once the holder's image had become complete. | The check is dropped. | `source_that_has_restarted_since_its_check_is_checked_again` |
| Only complete sources report losses. A first image names no other holder, so it closed its outage alone and omitted 2 machines. | Without a source, a first image counts as a lost replica. If any holder is complete, one of them must be checked; a transfer does not suffice. | `founder_image_counts_as_omitted`, `last_holder_does_not_omit_all_complete_holders` |
| In an outage, a last holder that had returned without its records counted as a replica among the online holders. | It counts as lost. | `last_holder_that_returns_from_an_old_image_counts_as_omitted` |

The first guess, from reading, was the third cause. It did not explain the first trace.

**Cost** (arithmetic). At most one more check per repaired holder, and only while other holders are omitted. After an outage with an outdated store, 2 stalling machines keep a range `partial`.

**The model's own error.** A last trace had all last holders back. The model did not note that a store which is already complete descends from the holders that it checks for a reported outage.
`resolve_reported_completion` does, once all of them have been checked. The bound then passes with 10.5 million states.
