# Idle API connections exhausted the store's file descriptors

**Found by** the third clients tester, a model, with real processes.

**Symptom.** With a hard limit of 4,096 descriptors, 4,090 idle connections kept writes pending.

**Cause.** The limit on connections ignored that on descriptors.

**Fix.** The API leaves 1,024 descriptors, or three quarters of a small limit, to the rest of the peer.

**Test.** `connections_leave_descriptors_to_the_store`.

**Cost.** Under such a limit, further clients wait in the listen queue.
