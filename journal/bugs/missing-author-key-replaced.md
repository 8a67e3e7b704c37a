# A missing author key was silently replaced

**Found by** the operator tester, a model.

**Symptom.** Without `author-key.state`, a peer started as a new author, and a repeated import published every row again.

**Cause.** Any start generated an absent key.

**Fix.** A directory that has `network.state`, which is written after the keys, refuses to start without the author key. The error names both ways out.

**Test.** `start_without_the_author_key_fails_until_the_key_returns`.

**Cost.** Whoever deleted the file to become a new author must also delete `network.state` and pass a ticket.
