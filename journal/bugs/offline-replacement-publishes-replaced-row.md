# An offline `--replace` let the peer publish the replaced row

**Found by** the client tester, a model, on real processes.

**Symptom.** An offline laptop imported exact coordinates, and then their rounded correction with `--replace`. At the next connection it published both.

**Cause.** The withdrawal waited for its successor to be saved, although its target was pending too.

**Fix.** Only the withdrawal of a saved record waits. The loss of the peer can take a pending record anyway, so the wait protected nothing.

**Cost.** One listing of the pending IDs. A pending record that a few holders have is erased before its correction is saved.

**Test.** `offline_replacement_keeps_an_unsaved_record_from_being_published`.
