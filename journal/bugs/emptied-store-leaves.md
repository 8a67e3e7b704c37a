# A store that damage had emptied could leave at once

**Found by** a reviewer, a model, while reading the code behind a simulator seed in which the last holder of a range withdrew.

**Cause.** An empty store withdrew without waiting for other holders. If damage had emptied it, its claim could be the only
evidence that the range has records, and `leave` allowed its deletion.

**Fix.** The shortcut needs the store to be `complete` wherever its claims say that it has been. Otherwise it waits for 4 other
machines like any store. The claims are durable, so a restart does not end the refusal, as it would with a counter of damage.

**Test.** `leave::last_holder_whose_store_damage_has_emptied_cannot_leave`.

**Cost.** An intact, empty peer that cannot reach its network cannot leave either.
