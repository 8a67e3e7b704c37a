# Model-checking the quorum crate

The design of [voter quorums](../docs/quorums.md) had been checked in an abstract model with one address. `lumen-quorum` is other code, and it adds rules that this model never had:
stamps from the stored ledger, floors that end when a lost record returns, held ranges, the founder's lineage, recovery and dormancy. The reviewer, a model that wrote none of the crate, checked the crate itself.
All figures are from that simulation, on a machine with a load of 40 to 70 on 32 cores.

## Design

`tests/model` has its own driver, which calls the public API in the order of `lumen-peer`. A schedule is a list of actions with stable IDs, and an action that does not apply is ignored. So one shrinker serves three generators.

| Generator | In CI | Long run | Result of the long run |
|---|---|---|---|
| Random: changes of voters | 1,000 seeds | 50,000 seeds, 48 million actions | No violation |
| Random: a founder | 1,000 | 50,000, 43 million | No violation |
| Random: concurrent recoveries | 1,000 | 50,000, 88 million | No violation |
| Random: mistaken recoveries | 1,000 | Stopped at seed 39,560 | No wrong answer; that seed makes no progress (see below) |
| All interleavings of a write and a proposal, for 60 choices of quorums | 40,909 states | 4,942,558, with one of 20 faults | No violation |
| Directed | 15 tests | | |

CI takes 25 s on 2 cores. A seed costs 5 to 25 ms. The profile is flat (allocation, range maps, digests), so bias had to do what speed could not:

- The checker runs the **worst read** itself. On copies of the peers, each deletes what it may, and then those that lack the record vote under each history that has existed.
- A delay usually runs 1 to 4 other steps at the delayed peer, and then resumes.
- Each seed enables a random half of the faults.

The first version had neither the deletions nor the nested steps. Its 8,000 seeds passed although its driver let a restarted voter delete where it was named. The present one finds that at seed 6.

## Flaws in the crate

| Flaw | Found by | Fix |
|---|---|---|
| **A wrong `not_found`.** Recovery R2 probes and stalls. R1 finishes, its voters move to new holders, and a record is saved there. The old holders withdraw, which forgets their reserved epoch, and grow again. They accept R2, whose lineage lacks the record. | Working out a counterexample for the acceptance rule, which 6,000 seeds had not given | Acceptance also compares floors and histories. |
| Each second failed attempt added a proposal. At 256 the history decoded neither from a message nor from `voters.state`, so a restart would cost a voter its store ID for all ranges. | Reading | No proposal with the same voters, and none at 64 configurations |
| Each failed recovery leaves a lineage, with the same result at 128. | Reading | Acceptance ends at 100. That only saves the ledger: the driver should retry with the same lineage. |
| The decoder took a lineage without configurations, which blocks its range, and machine IDs of any length. | Unit tests | Rejected |
| The contract let a process start with a held range that omits a named one. `lumen-peer` never did. | Reading | Stated, with a mutation |

Three checks were redundant, and are gone: the held range at a ballot's close and at an install (a withdrawal counts as a loss), and the floor for a lost record in a forgotten range.

The proof had two gaps. It discounted only the later quorum, but a clone can be in the earlier one, or one in each. And its induction never used that a proposer installs only the greatest proposal, without which it is false.

## Left open

[lineage-origins](lineage-origins.md) later closed the first two cases.

| Case | Effect | Evidence |
|---|---|---|
| Two concurrent recoveries both install. Before the join, a partition gives each side the quorum of one lineage, and each makes the other dormant. | The sides deny each other's records, though no operator erred. | `dormancy-hides-no-record`; 20,000 random seeds missed it |
| Only peers that keep a lineage dormant know the dead proposal that blocks it. The others keep it active, so the stamps never agree. | No quorum for good, while a recovery sees one | Seed 39,560 of `MistakenRecovery`. It passes if dormant branches are sent to the peers that have their lineage. |
| An install reaches only former voters, which withdraw, and the proposer is wiped. | A recovery is needed after one lost disk. | `forgotten-install-needs-no-recovery` |

Reusing an unfinished recovery's lineage would close the first case. It was not built: a mistaken recovery could then overwrite a live configuration of the same lineage, which is worse.

## Counterexamples

`check_rules.py` applies 71 mutations, in 5.5 minutes with 8 build jobs. Each makes a test fail.

| Detected by | Mutations | Examples |
|---|---|---|
| Random schedules, by seed 2,371 | 40 | No restart discount: 15 actions. A discount of 1 for 9 voters: seed 540, 40 actions. Only the greatest proposal is kept: seed 1,250, 189 actions. |
| Directed schedules | 20 | Below |
| Unit tests; no answer depends on these rules | 11 | Reserved epochs, coalescing of floors, the limits above |

Random schedules missed 18 of the first 58 mutations in 6,000 seeds. A surviving mutation thus says little, and most got a schedule that was derived from the proof. These rules looked unnecessary, and are not:

| Rule | Counterexample without it |
|---|---|
| Stamps show the stored ledger. | Two voters forget a proposal in crashes. The restart discount covers one. |
| Ties between epochs are broken. | Reservations do not prevent equal epochs: one proposer probes before an install, and another after it, at other voters. |
| An obsolete loss leaves a floor. | An install that is not yet stored drops the loss, while the stamp still shows the old voters. |
| A record's return voids open ballots. | The look-up misses, the record returns, and the ballot has no floor. |
| Floors cover dormant lineages. | The dormant lineage has the greater epoch, and becomes active after the loss. |
| An install skips lineages without the proposal. | Their voters make the proposal's lineage dormant, and save a record after the collect. |

Whether records are fsynced, and the fragmentation of histories, are the driver's matter and have no mutation. The API cannot merge after the work: that is the mutation `stamp-only-after-work`.

## Wrong guesses

The long runs first failed three times from faults of the checker. It demanded a record after all its copies were wiped and the range was recovered (twice), and after a founder's revert and a wipe had erased every trace of its lineage.
That seed, 5,210, had also "detected" a mutation. A mutant's failure proves nothing until the unchanged crate passes the same seeds.

## The design at 47e6cf01

`crates/lumen-quorum/tests/model` runs that crate's own code on two adjacent addresses and 3 to 10 peers. Any action can come between a request's merge, its ballot, its work and its reply, or inside a write of the ledger.
Messages are lost, delayed and duplicated. Peers restart, withdraw, delete and lose records, and their disks are wiped, reverted and cloned up to the bound.

| Property | A schedule fails if |
|---|---|
| Safety | A read succeeds without a record that was saved before it. The checker adds the worst read under every history that has existed. A recovery that omits holders, or that follows the loss of every copy, limits that to the record's own lineages. |
| Progress | After the faults, a proposal, a write or a read fails. A recovery may run only if disk faults have ended a quorum, a recovery is unfinished, or no peer knows the newest install. |

```sh
cargo test -p lumen-quorum                                          # 4,000 seeds, directed schedules, 41,000 states
LUMEN_MODEL_SEED_FACTOR=50 cargo test -p lumen-quorum --test model  # 200,000 seeds, 4.9 million states
crates/lumen-quorum/check_rules.py --verbose no-tie-break           # without a name: all of mutations.toml
```

A failure prints its shortened schedule.
`check_rules.py` disables each rule in a copy of the crate, and expects a failure. The model has its own driver, so only the simulator tests that of `lumen-peer`.

## A mutation that had stopped applying

`check_rules.py` is not part of CI, and exited before its first mutant from 7a19164f on, because one rule had moved to another file. The mutation now names the new file, and all 75 mutants fail a test.
A narrower mutant, which lets `list_origins` count a founder's first proposal and leaves `is_founded_by` alone, passes both the directed and the rule tests of this crate. So that clause has no test of its own here.
