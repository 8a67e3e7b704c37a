# Second review of the arguments that no fix is possible

A model that wrote none of it checked the arguments added from `2ed24dd` to `c4dd2ef`, by reading. An argument holds only if no peer or program can tell its two runs apart.
Cost is no such argument. Nobody has checked the objections, or built what they suggest.

| Argument | Verdict | Reason |
|---|---|---|
| [An author's only copy in a large ring](bugs/author-only-copy.md) | A **bug** | It shows that each miss must hear from every peer, which is a cost. A view has about 4 times as many machines as the replication, so the test fails among 50 peers. |
| [A damaged last holder](bugs/damaged-last-holder-blocks-range.md), with 2 holders missing | Holds only for damage to unknown IDs; otherwise a **bug** | The bytes are not the only trace. When a read or scrub finds the damage, the index has the ID's prefix. In run A a returned store has that record, and in B none has. No expected failure shows it. |
| [A stalling holder after 2 losses](bugs/catch-up-omits-last-replicas.md) | Holds only if a fourth machine can be unreachable; otherwise a **bug** | A save is on 4 machines, so the author's state differs between the runs. In the expected failure, all other peers are reachable holders, so it has no run B. |
| [An unfinished import of 0.2.0](bugs/import-stays-unfinished.md) | A **bug** | The history has a sum of the rows' hashes. With one added row, as in the test, subtracting each row's hash finds it in one pass. More rows raise the cost. The history also hashes that sum with the path, which separates files with equal counts. |
| [A recent image](bugs/old-images-end-separation.md) | Holds if the holder sent nothing to any reachable peer | That includes its acknowledgement to the author. The four narrower cases there are **bugs** without expected failures. |
| [A fast clock under 0.2.0](bugs/claims-ordered-by-wall-clock.md) | Holds for replicas | An unsaved replica looks like a saved one, and `contacts.state` uses the same clock. It does not cover a reachable author whose receipt shows an earlier save that the image lacks. |
| [A false difference](bugs/reporting-holder-counted-as-silent.md) | Holds | The other copies can have gone by churn, and only the holder knows whether its own exists. The threat model still calls such a peer tolerated. |
| [Record streams](bugs/backup-cut-between-records.md): cut, [empty](bugs/backup-zero-bytes.md) or [ending early](bugs/backup-increment-called-truncated.md) | Holds | The files are equal. New `records` files stay so for compatibility, and `backup` is the fix. |
| [Unmarked private data](bugs/import-unmarked-private-data.md) | Holds | The files are equal, and only the owner's intent differs. Not asking about every color or shape is a choice, and no promise requires it. |
