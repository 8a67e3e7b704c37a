# A restart between two losses forgot the first

**Found by** the third core tester, a model.

**Symptom.** 4 peers lost a site of 3 machines, restarted, and lost a second site within 2 minutes. They suspected no partition, and records that the two sites saved were `not_found`.

**Cause.** `contacts.state` had a suspicion, but not the losses below its threshold.

**Fix.** It stores the losses of the last 5 minutes. A start after at most 10 minutes restores them with their stored ages, because the next loss may have come at the start of the downtime.

**Test.** `restart_between_two_losses_keeps_the_first`.

**Cost.** Two losses up to 15 minutes apart can count as one at a peer that was offline between them (arithmetic).
