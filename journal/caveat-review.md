# Review of warnings, caveats and switches

The question for each: does it excuse a wrong result, data loss or a leak under defaults? The review covered the README, the guarantees, the
pages on slices, simulation, storage, reads, sync and the interfaces, a keyword search of the other pages, every `warn!` call and the options
of `run` and `import`, at 658a032. [final-check.md](final-check.md) has an earlier pass. A verdict is by reading unless it names a test.

## Faults

| Caveat | Verdict |
|---|---|
| "After 24 hours, one store that was ever complete there suffices, although it can lack later records" | False `not_found` in two directed tests, although the other holders had seen newer stores. [Fixed](outdated-stores.md). |
| A store from an old image counts toward a majority | False `not_found` in a directed test. [Fixed](outdated-stores.md) for images over 15 minutes old. |
| The exception of P3 "applies again if the handoff takes over an hour" | False `not_found` in a directed test, without a partition. [Fixed](handoff-announcements.md#a-limit-of-one-hour-a-day-removed). |
| "Pass `--duplicate-check network`" after restoring a data directory | Under defaults, a repeated import then publishes rows twice. The import now [detects a restore](../docs/import-export.md#where-published-rows-are-found). |
| P5 is missed if a link stalls during a handshake | It costs bytes and gives no wrong result. It is a [missed promise](../docs/guarantees.md#p5-agreement-is-cheap). |
| Peers without contacts form a second ring | [Fixed for one isolated member](second-ring.md). Two cannot be told from a restart of the whole network. |
| A peer without a contacts file claims the ring at once | A false `not_found` and a second ring in directed tests. [Fixed](outdated-stores.md#stores-without-contacts), unless a founder's old image meets a new peer first. |

## The exception of P3

It was first stated as "a record whose every copy is beyond a partition that cannot be told from churn".

| Clause | Verdict |
|---|---|
| Few machines are lost, or for over an hour; all holders joined during the partition | Within that statement |
| Former holders return; after 24 hours one suffices | Within it, now that evidence of a newer holder prevents both. A peer that stayed online confirms absence after 1 hour on the same knowledge. |
| "Every peer that has a new record leaves for good, with an intact disk" | Within it. Those peers stopped 3.5 s after the save, with push disabled, and the others cannot tell that from a partition of the same machines. `lumen leave` hands off first. The checker still reports such a run, and stays unchanged. |
| After a heal, until the sides find each other or an announcement arrives | Wider in its words, but no peer can act on a heal before a message crosses it. |
| The only copy is at the author, outside its slice | **Wider**, and not fixed. An ID does not name its author, so no reader can ask it. It needs all 3 replicas and every pushed copy to be unreachable. The [audit](author-audit.md) repairs only the saves of the last day. |

## No fault

| Caveat | Reason |
|---|---|
| P1 assumes honest fsync and machine IDs; containers on one host need `--machine-id` | A process cannot verify either. Clones with equal IDs count once, which is the safe error. |
| P2 assumes a surviving address, and a peer that has joined | No protocol without a central service can do without them. |
| P2 and `complete` assume that P4 admits the record | Otherwise the promises contradict each other. |
| `complete` assumes that the 3 replicas are online and answer in time | A missing record arrives under P2. A read asks every holder, so one such holder causes no `not_found`. |
| Three holders can delay a catch-up for 30 minutes; overload recovery is slow | They cost only time. |
| Two losses at the end of the log are not reported as damage | Every start catches up before it confirms anything. |
| A separate file whose rows are all published is skipped | It cannot be told from a repeated import. Skipping can be corrected with `--source`; publishing cannot. |
| The API has no TLS; a ticket cannot be revoked; exchanges lack forward secrecy | The API binds to loopback and needs a token. Every member may read every record. |
| `--listen` defaults to a wildcard | Only ticket holders get an answer. |

| Warnings in the code | Consequence |
|---|---|
| The store fails to append, read, scan, delete, scrub or write a snapshot | Nothing is acknowledged or confirmed. The operation is retried, or the index is rebuilt. |
| A record, receipt, log file or snapshot is damaged | The range returns to `syncing`, the write returns to the outbox, or the index is rebuilt. |
| The slice state is unreadable or was not stored | The store has no vote, or an older date. A deletion waits for a successful write. |
| The holder observations are unreadable or were not stored | Recovery relies on those of the other holders. |
| The contacts, recheck checkpoint, scrub position or listen address are unreadable or were not stored | The peer needs a ticket or an incoming connection, or repeats work. |
| A port cannot be bound, a connection cannot be accepted, a version differs, the shutdown is late | They cost only time or availability. |
| No majority was found for 24 hours | See above. The status reports `possible_loss`. |

The options that are off by default (rate limits, relays, `--private-columns`, `--similar-rows`, `--skip-equal-rows`) hide no fault: without the last three, an
ambiguous import stops with an error. Push is on by default, and only tests disable it.

## Before release 0.2.0

This pass read the guarantees, the README's limits, the caveats of import and queries, and the 20 messages of `warn!` calls added or moved since. No environment variable hides a switch.

| Caveat or warning | Verdict |
|---|---|
| The TCP port, listen address, contacts, checkpoint, slice or migrated snapshot cannot be bound, read or stored; a read, scan or deletion fails | They cost time or availability. A failed scan gives no answer, so it proves no absence. |
| The limits or the departure cannot be stored | The next start uses the earlier limits, or rejoins. The warning says so, and no record is affected. |
| The import stamp cannot be invalidated, or the peer is killed within 10 s of finding a damaged pending record | Not fixed. The row is published twice only if another peer had already received the damaged record, or the key is in use elsewhere. |
| An export is killed between its output and its cursor | Records repeat and none is lost. The guide drops duplicates by ID. |
| A lying holder can omit matches of a filter | Outside the threat model. |
