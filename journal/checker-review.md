# Review of the checker and the fault tests

[The fourth check](fourth-check.md) left three commits of its own unreviewed, and a real run had passed with half of its peers
unjudged. This review had no part in the commits that it judges. Its own changes, chiefly `f5bce17`, `41ec0a4` and `d4d97e7`, had no independent review.

## Peers that no property judged

One of the [saturated joins](overload.md#joins-that-saturate-the-ticket-contact) ended with 554 of 1,200 peers complete and no violation.
The checker failed a peer that was `syncing` or without a slice only at the 10-minute deadline, and that run ended 10 s after its load.
A peer without a slice lacks no record, so it even counted as converged. A peer that started after the load was skipped entirely.

| Option | Result |
|---|---|
| Require a convergence phase of 10 minutes | Not built. It does not fit CI, and peers that restart in that phase would still be skipped. |
| Fail every peer that is `syncing` at the end | Not built. Slices grow 5 to 10 minutes after a departure, so a large correct network usually has such a peer. |
| Fail it only if it was online since the end of the load | Not built. It misses a peer that restarts a second later. |
| Fail it after 60 s in that state, judge every other online peer on its last inspection, and list those that remain undecided | Kept (`f5bce17`) |

60 s is over twice the longest catch-up of the fourth check, 26 s. It is stricter than P2, so it applies only to runs that end at a fixed
time. The simulator waits for the deadline, and its verdicts are unchanged. A late peer that is `complete` but lacks a record is
listed and does not fail, because gossip may take minutes.

The summaries of the run with 554 peers were not kept. These real runs were judged again from their summaries:

| Run | Online at the end | Convergence violations before; after | Without a verdict |
|---|---|---|---|
| The fourth check | 140 | 0; 0 | 0 |
| Overload on 100 machines | 3,800 | 0; 0 | 0 |
| Three saturated joins on 30 machines each, which had failed on other properties | 1,200 each | 0; 391, 115 and 217 | 72, 11 and 58 |
| `faults --partitions --seed 41 --load-seconds 120 --convergence-seconds 640 --write-rate 30 --churn-percent 300`, with the peers of `658a032` | 24 | 0; 0 | 0 |

The last row is a new run on one host, which extends past the deadline. The new counts also show what a pass leaves open. In the fourth
check, no copy of 8 of the 166 peers could be inspected, and Availability judged 6,576 of about 37,000 writes. The checker does not see listings at all.

## Changes to tests

| Change | Verdict |
|---|---|
| `20d63b4`: duplicates are searched under the writer's lock after damage | Right. A record is counted as damaged and unindexed under one lock, and an append reads the count after its look-up. The new test fails without the fix. |
| `9d7a7cf`: a miss is excused only if another ring has the record | Stricter: it adds a condition to an excuse. The new test fails without it. |
| `88c1eec`: the planted missing fsync | As strict: it removes the same call. |
| `e5348a8`: the scenario requests a new ring if no online peer ever had a slice | Right: no copy is online then, so P2 promises nothing. The directed test is stricter. The scenario also does this if the last members are only offline, where the documentation says "gone for good"; P3 is judged as before. |
| `9000f1e`: a stored contact can have several addresses | Stricter: more addresses count as surviving, so fewer groups get a ticket. |
| `b50b00b` | Only adds a regression seed |
| `c35a215`: a shared proxy for stalled links | As strict: the same stalls and limit. A stall now starts at its first packet, so it ends slightly later. |
| `b0f3e70`, `cd9c3d0`: mocks and calls follow new signatures | As strict |
| `3a91f10`, `83e6394`, `3dd7aad`: tests and constants move | As strict: the same seeds, workloads and limits |
| `fc93c07`: load steps can submit batches | As strict: the normal load is unchanged, and the checker judges each record. The printed table counts a batch as saved if any of its records is. |
| `dfbc0f7`: an announcement applies for as long as it is renewed | The old test required what P3 forbids. **Weaker** against a lying peer, which can now keep misses `unavailable` without a time limit. |
| `6bbe48b`: the documented exception to P3 includes machines that are switched off | The checker is unchanged, and still fails such a miss. |
| `5784e74`: unrepairable damage hits the same offset of both copies | Stricter: the old damage must now be repaired. |
| `4a351b2`: a write is not savable while no address leads from its author to a ring | **A new exemption**, and justified: only a second ring could save such a write in time. It is computed from disks and addresses, and the write must still be saved by the end. The checker's side had no test, so this review added one. A campaign now prints the number of exempt writes. |
| `49ed46e`: the scenario also requests a new ring if one member remains | **Weaker**, following a design change: such a network used to recover by itself, and now needs an operator. The step also runs for a member that remembers 1 to 7 neighbors and needs none. With the commit reverted, 1 of 94 regression seeds fails: in 1277007, peers still have no slice after 20 minutes. At `658a032` that seed needed the operator too, because no member remained. The step was kept. |
| `49bf4a9`: the firewall test requests its ring | Stricter: after `832cffe` it had passed without a merge, and it now asserts that the ring exists. |
| `4ff2462`: one size rule for an isolated request | A design change. The unit test no longer requires the refusal of 6 records after a late response or a refusal, which no promise needs. The simulated overload tests are unchanged. |
| `9674966`: the process test of P3 waits for a partial slice | As strict: only a precondition waits, and the reads are unchanged. |
| `4024ad1`: a shared function of the catch-up tests is split | As strict: existing tests keep both assertions. |
| `546cda3`: the test of the import cache requests the local comparison | As strict for the cache. With the default, the old assertion required a duplicate. |

The checker reported all 5 planted bugs at `31552ca`.
