# A withdrawal of withdrawn records ended wrongly

**Found by** the independent check of release 0.3.0, a model.

**Symptom.** `lumen withdraw` exited with 4 at once if another machine had just withdrawn some of the IDs. With `--successor`, it exited with 0 for a record that was withdrawn with another successor or none.

**Cause.** A peer keeps the retraction of an own record as an own, pending write, and the command counted it without waiting. The ignored successor was only a note.

**Fix.** The command submits the pending retractions again, which waits for them. Another successor is an error. Signing a second retraction was rejected: a cursor has already reported the first, and two successors contradict each other.

**Tests.** `withdrawal_waits_for_the_pending_retractions_that_it_has_not_signed`, `withdrawal_names_only_a_saved_successor_and_never_changes_it`.

**Cost.** An offline withdrawal submits all earlier pending retractions again.
