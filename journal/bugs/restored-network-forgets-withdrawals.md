# A restored network forgot its withdrawals

**Found by** the author of [matched retractions](../matched-retractions.md), as a limit of that design.

**Symptom.** A network that was restored from a backup answered `not_found` for the records withdrawn before it, and no cursor reported them.

**Cause.** The target is erased, so the restoring peer cannot compare its author, and stored the unmatched form.

**Fix.** An import first sends the matched retractions of a backup with `restore=true`. The peer keeps their form only if its own store and a quorum listing of the whole ring have no other record than retractions.
So whoever restores defines the history of an empty network, as the records of the backup do anyway, and nobody can use it once a record exists. A retraction whose target is in the file is compared with it as before.
A plain record stream gets no trust, because a client signs every retraction in the matched form.

| Option | Why not |
|---|---|
| Trust every restore | Any member could write a backup, and make cursors report another author's live record as withdrawn. |
| Trust it after a read has proved the target absent | One quorum read per retraction, and a member could mark a pending record, or one of a backup that is restored later. |
| Only through the founder | A lasting privilege for one machine, and a new state file. |
| Only through a founder that is still alone | The restore would stay pending, and the usual order, peers first, would lose the withdrawals. |
| A third form that says "restored" | Readers could still not tell it from a forgery. |

**Cost.** Two more passes over a backup with retractions, and a second submission of those. Each 90,000 cost one listing of the earlier ones. A peer without records cannot restore such a backup offline.

**What remains.** A network that has a record takes the retractions in the unmatched form. They withdraw a target that it has or gets later, but any other target is `not_found`, and no cursor reports it.
The import says so if one of 16 sampled targets is `not_found`. That also holds for a second backup file. A repeated restore is not affected: no record is sent until all withdrawals are on the peer's disk.
The first version also trusted the empty quorums of a recovery, and kept a forged retraction beside its target: see [forged retractions](forged-backup-withdraws-live-records.md).

**Tests.** `restored_network_keeps_the_withdrawals_of_its_backup_only` and `retractions_are_restored_only_while_a_quorum_confirms_an_empty_network`.
