# An offline `--replace` let the peer publish the replaced row

**Found by** the client tester, a model, on real processes. **Open.**

**Symptom.** An offline laptop imported exact coordinates, and then their rounded correction with `--replace`. At the next connection it published both.

**Cause.** The withdrawal waited for its successor to be saved, although its target was pending too.

**Failed fix.** Only the withdrawal of a saved record waited. The import tester, a model, showed that pending does not prove unsaved: the offline restore of a backup makes saved records pending, also on their author's peer.
A peer that was lost 0.15 s after it reconnected then left 21 of 3,000 saved observations with neither version. That is worse than the leak, so the fix is undone.

**What a fix needs.** Durable evidence that a record was never sent. `withdraw --successor` of a pending record waits in the same way, and always did.

**Tests.** `offline_replacement_keeps_a_saved_record_that_a_backup_has_made_pending` and `known_issue_offline_replacement_publishes_an_unsaved_record`.
