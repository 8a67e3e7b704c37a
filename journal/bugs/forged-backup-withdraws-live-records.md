# A forged backup made live records look withdrawn

**Found by** the withdrawals tester, a model, in the [fix for restores](restored-network-forgets-withdrawals.md). Its author had noted the case of an empty network as a limit.

**Symptom.** A member cut off two empty peers, ran `lumen recover --force`, and restored a backup with its own key's retractions of another author's records. After the heal, an uninvolved cursor reported 20 live records as withdrawn, and a `complete` peer never fetched them.

**Cause.** An empty listing by a recovery's quorum counted as proof that the network never had a record. And every peer trusted the matched form, even beside a target with another author.

**Fix.** A history with a recovery refuses `restore=true`. A really empty network can still be given a forgery, so a target now refutes it wherever the two meet:

- A store removes the retraction.
- The answer to an offer names the subject of each retraction for which it skips a record. The sender reads that record, and sends it if it differs. Before, a handoff deleted it.
- A listing gives the retraction its unmatched form. No store sends an ID that a cursor has, so a step with a new retraction of such an ID asks a quorum for the targets again.

| Option | Why not |
|---|---|
| Only refuse after a recovery | It leaves the empty network, whose authors can submit their records later. |
| Compare the author tag of the index in the offer | A forger can search for a key with the same tag. |
| Always request the offered record | It would undo the [fix for lagging peers](withdrawn-records-requested.md). |
| Store the authors in the cursor | A new format with three times the size, and no help for other clients. |

The tester of this fix, a model, repeated such a restore after the targets had arrived. The refuted retractions counted as withdrawn records, and the count of restored ones overflowed. They are no longer counted.

**Cost.** 72 B and one disk read at the sender for each offered record that is withdrawn, and a round instead of a probe in such a handoff. One more comparison for a listing step that reports withdrawals to a cursor. On 5 real peers, a development build reported 10,000 withdrawals among 20,000 records in 0.06 to 0.14 s, against 0.05 to 0.07 s before, in 8 runs each on an overloaded machine.
An honest restore after a `lumen recover` forgets the withdrawals whose targets the backup lacks, and says so.

**What remains.** In a network that was restored from a forgery, an ID whose record never arrives reads as `withdrawn`. Nothing can tell that from an honest backup.

**Tests.** `retractions::forged_backups` in the simulator, and `refuted_retraction_of_a_backup_counts_as_no_withdrawn_record`.
