# Review of the changed tests and promises from 69876ded to 97a58eb3

The reviewer, a model that wrote none of the changes, read the diffs of the checkers, the quorum model, tests, mutations, scripts and `guarantees.md`.
**It ran no test.** That a test passes, or fails without its fix, is its author's statement. New tests that replace none were not judged.
No existing regression seed has changed. The texts of all 83 mutations and 46 planted bugs occur exactly once in their files.
The tables describe f200981e, and [the last section](#after-the-first-reading) what changed since.

## Weaker than at 69876ded

| Check | What it no longer catches | Was the old one wrong? | Strict form |
|---|---|---|---|
| The checker's rule for `withdrawn` | A missing second retraction, if the read had no quorum. The exception followed the failure of seed 1000000055, which was not rerun. The API gives the same 410 for both cases. | No. It was in the way. | Mark that 410 as unconfirmed, and keep the seed. |
| The checker's rules for availability | Reads that stay unconfirmed after a heal. A withdrawn record without a quorum used to be `unavailable`, which counted. | No | Count both unconfirmed results as failures. |
| The checker's rule for P4 | A future retraction at any peer, or its save | Yes, but only for the client's peer. | Excuse only `pending`, and only that peer's disk. |
| The last step of `check-wire-evolution` | Any answer of the 3 peers that keep their version | Yes. They can have a quorum. | Their export exits with 4 or is whole, and they deny no saved record. |
| The mutation `recovery-installs-after-later-probe` | A unit test detects it, and no longer a schedule that loses a record. | No | A directed schedule |
| The model's check of progress | A recovery after the restart of a sole voter. It calls the real `has_quorum`. | Yes | None; the promise has changed. |
| The model's `is_required` | The miss of an abandoned record beside an unfinished recovery and a live lineage | Yes. That case had no quorum. | None |
| `an_upgrade_supersedes_a_failed_try…` | Its input now names what is superseded, so the origins decide nothing. | Yes | None; `a_ledger_of_another_origin…` covers them. |
| The selection of voters | A set of exactly 2. `small_rings_never_have_two_voters` covers only growth. | Yes: [a sole voter's image](bugs/sole-voter-image.md) was a quorum. | None |

## Sentences added to the guarantees

| Sentence | Kind | Evidence in the journal |
|---|---|---|
| `withdrawn` has all saved retractions only with a quorum. | Weaker: it always had one. | None that the client cannot be told. |
| Members of another wire version count as unreachable. | Weaker: what running peers of 0.2.0 save is `not_found`, and P3 has no such assumption. | [A reason](bugs/other-wire-version-blocks-misses.md), but no attempt or proof |
| An abandoned record is `not_found` until its holder is `complete`. | Weaker: it was "until one returns", which 0.3.0 did not keep. | [The proof](replaced-lineages.md#what-cannot-be-fixed) ends at the holder's first message, so it does not show that "no reader can know of it earlier". |
| A restarted sole voter needs a recovery, unless it is the founder. | Weaker availability | [Its disk equals an image.](bugs/sole-voter-image.md) That does not exclude a handover at a clean shutdown. |
| A range waits for the voters of a recovery if only the replaced ones return. | Weaker availability | [A wrong answer](bugs/abandoned-voters-replace-recovery.md), and 4 rejected options |
| A future record's retraction is accepted. | An exception to P4 | [Its refusal published the record.](bugs/future-write-cannot-be-withdrawn.md) |
| Unconfirmed records | Stronger: any read could return a withdrawn record. | [Options](confirmed-reads.md), and the argument of a partition |
| A listing has a record or its retraction. | Stronger, but false at an address with over about 100 retractions by other keys | None |
| One reverted disk among 1 or 2 voters, a recovery without a history, restored withdrawals, and the ranges of a stalled disk | Stronger | Each has its entry. |

## As strict

| Subject | Note |
|---|---|
| The checker's misses after recoveries and reverts, its listings, and confirmed hits | Stricter: the excuses end, and a saved withdrawal binds. |
| A write that is refused with `disk_full` | It still counts as a failed write, and must now be on no disk. |
| The model's readers and sole voters | Stricter. Half of the mistaken recoveries now leave a partition, so those seeds have other schedules. No failure prompted that. |
| The 4 other changed mutations, and the quorum sizes | They follow the source, and assert the new rule as exactly. |
| `recover` without force, the last holders of a migration, another successor, a dry run with a future record, a reused source, a renamed file, and CSV formulas | Each old assertion stated a bug. The new ones are as exact. |
| A repeated column name | The error names the first line with a value in that column. |
| The filter tests | One filter replaces two, with the same cases. The limit is still 64 names, and is now tested with 65. |
| The forged read, the wire version's report, state file names, `MemoryPeer`, and the harness of open bugs | The same seeds, limits and assertions |

## The testers' fault scripts

| Adaptation | Verdict |
|---|---|
| One `lumen recover` where a script's set-up waited for the automatic upgrade | As strict. It runs in no judged step, and the script still requires every peer to be complete. |
| The same in two import scripts, a second `import --replace` after an offline one, and a new file name | As strict, by their authors' descriptions |
| The checker of real histories excuses unconfirmed reads. | Weaker, by its author's description: nothing requires a confirmation after the faults. |

## After the first reading

| Change | Verdict |
|---|---|
| The first 4 weaker checks | They have their strict forms. A 410 has `Lumen-Confirmed`, and seed 1000000055 is a regression seed. |
| P3 no longer says that no reader can know earlier. | The promise stays weaker than its proof requires. |
| P3 assumes that no 4 peers of 0.2.0 keep running. | A new assumption, still without an attempt or a proof |
| P3 assumes that a backup which restores a new network is not forged. | A new assumption, with [an argument and 4 rejected options](bugs/forged-backup-withdraws-live-records.md) |
| A listing has a record or its retraction. | It now has a fix and a test for addresses with many retractions. |
| `only_a_timestamp_that_was_derived…`, new since 69876ded | **Weaker:** 2 negative cases gained seconds, because any whole minute now decides the order of day and month. [The stricter rule had failed.](bugs/date-alias-misreads.md) It is now a known issue, with an expected-failure test. |
| `failed_compaction_leaves_the_reserve…`, also new | One more assertion, but **the reserve of 1 MiB is no longer a case**, and the 3 new ones are larger. |
| `lumen-bench` judges no catch-up by an inspection after the loss of its disk. | The old rule was wrong: it took the empty inspection that stands for a destroyed disk. Every other catch-up is judged as before. |
| The planted bug `known-target-refutes-nothing` | By reading, it did not compile, which stops all planted bugs. Its author has corrected it. |
| The import's questions about hidden rows and flags, a NUL in CSV, and the workload of two scans | As strict. The case in which a dropped flag published its row stated a bug. |
