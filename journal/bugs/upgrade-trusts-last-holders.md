# The first upgraded peers denied saved records

**Found by** the operator tester, a model, on real processes of 69876ded.

**Symptom.** Seven machines of a release without voters shut down one after another. After the upgrade, the last one and any second peer became `complete`, answered 404 for 32 of 32
saved records, and exported none of them with exit code 0. One backup from before the upgrade did the same long after it.

**Cause.** The upgrade gave a range its first voters once the newest *reachable* set of last holders had answered. After clean shutdowns that set has one member.

| Option | Why not |
|---|---|
| Also wait for the departed holders | A backup knows no later member. One departed laptop that never returns blocks the range. |
| Wait until the missing ones are fewer than 4 machines | Such a release saved on 3 holders, and a backup's list is stale. |
| No automatic upgrade (kept) | |

**Fix.** The automatic upgrade is deleted. The operator runs `lumen recover` once, and so decides whom to do without. The dry run and `lumen coverage` name the former holders that are offline: the union of what all online holders have
stored, now with the departed ones. Only a founder whose directory has never had a contact becomes its own voter, which also ends the need for a recovery after its interrupted upgrade.
The first plan also deleted the request for the last holders. It stays, because the operator's peer knows those of its own slice only.

**What no fix reaches.** Four peers of 0.2.0 that keep running save a record among themselves. Their code is released, asks no voter, and understands no message of wire version 7, so an upgraded peer can neither stop them nor learn of the record.
It could withhold every miss while an old peer answers, as the deleted upgrade did for 30 s. That fails for a group that is cut off, and lets one forgotten laptop stop the ring. The promise therefore assumes that they have stopped, and the status names each one that it reaches.

**Cost.** One command per upgrade from 0.2.0 or earlier. Until then, writes are pending and misses `unavailable`. An upgrade from 0.3.0 needs one only in the cases of the [changelog](../../CHANGELOG.md#040).

**Tests.** `first_upgraded_peers_deny_no_record_of_the_others`, `one_recovery_finishes_an_upgrade_and_names_the_missing_holders`, and `scripts/check-upgrade` on real processes of both releases.
Three of the tester's scripts waited for the automatic upgrade in their set-up. They ran with one `lumen recover` at that point, and were otherwise unchanged.
