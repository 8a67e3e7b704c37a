# Documents contradicted each other or the product

**Found by** the model that listed the promises. Where the product breaks the stronger statement, that statement stays, and the README lists the bug.

| Contradiction | Resolution |
|---|---|
| P2's 10 minutes, and large rings that take hours to merge through one address | Open: `known_issue_large_ring_finds_another_through_one_contact_late`. Probes decay with the ring's size, so that 40,000 peers do not flood one ticket's contact. No fix was tried. |
| Faults cost no right answer, `complete` has every record, and a restart of all peers is tolerated, beside counterexamples | Each is fixed or a known issue. |
| Exit 3, 404 and `None` meant "does not exist" | They link to the definition of `not_found`. |
| P5, and costly rounds without a transfer | [Those peers did not agree](costly-rounds-without-records.md). |
| The table of `unavailable` lacked vetoes | It lists them. |
| A suspicion after a loss of half ended after an hour offline | [Fixed](downtime-ends-suspicion.md). |
| Network time "stays the same" when machines fail | The changelog states the rule. |
| Only the author key cannot be restored | Pending writes are named too. |
| The quota limits the directory, but a lowered one is exceeded | The option's description says when it is reached. `deletion_and_compaction_work_at_the_quota` shows that an unchanged one holds. |
| A founder's empty first image leaves alone | It has no record to lose; the checker was wrong. |
| `--since` compares the time of observation | The guide says that it compares the timestamp. |
| Regions are aligned, but rounds split anywhere | The glossary says both. |
| A repeated import is always safe | The exceptions are known issues. |
| A `partial` range confirms no handoff, except under `Lagging` | The table describes the advertised state. |
