# Who proposes new voters, and when

All figures are from the simulator, with the tests of `lumen-sim/tests/voters.rs`, unless marked.

## One proposer per gap

"The nearest holder of a maximal range proposes" makes every peer inside that range a proposer, because each is nearest at its own position and sees only its own slice. So each peer proposes only for the addresses up to the next complete holder,
and farther holders wait 4 to 6 s per rank. A departure then costs about 12 small changes that do not conflict, and no peer's load grows with the ring. Histories fragment at peers' positions, and coalesce when a gap is next changed:
after 60 departures and joins among 24 peers, there are under 4 ranges per peer.

That many changes saturated large networks, so [one proposer now takes many ranges](cost-of-voter-changes.md).

Only the founder proposes its first successor, for the whole ring. Several proposers would each draw a lineage.

## Replacing a failed voter

Membership needs up to 19 s to confirm a failure: a heartbeat, its timeout and the suspicion. The test kills the oldest of 24 peers every 6 s, 60 times. That is the worst order, because vacancies go to the longest uptime.

| Rule | Result |
|---|---|
| Replace 15 s after the removal; 2 s if several are missing | A range lost its quorum, while it still named the 3rd victim. |
| Replace at the removal if there is a successor | The same, with the 26th. |
| Also replace suspected voters, and those that miss a probe, once two voters are in doubt | It passed, and failed again after unrelated changes had shifted the schedule: the proposer was the next victim, and the next holder waited 9 to 11 s. |
| Also divide the delays of takeovers by 5 then | 15 of 16 seeds pass. |

So this rate is the limit: 3 of 9 voters die within one detection time, and a fourth and fifth follow within 12 s. The brief's churn is 125 times slower.

That was wrong: detection was the limit. A trace showed 11 s between a death and its suspicion, while the proposer waited with one failed voter. The first two proposers now ping the voters every 2 s, for 12 s after any of them fails,
and silent holders do not count in the ranks. That is about 60 pings per peer and failure (arithmetic). Seeds of 12 that lost a quorum in 30 deaths:

| One death in | Before | After |
|---|---|---|
| 4.5 s | 6 | 0 |
| 3 s | 12 | 12 |

At 3 s, five voters are dead before the first failure is noticed and handled. Faster heartbeats would cost every idle peer. With 6 s and 60 deaths, 10 of 36 seeds also had only 7 or 8 voters somewhere a minute later, before this change; that was not traced.

The grace period was a wrong guess. It was meant to spare a restarting voter a proposal, but its new incarnation needs one anyway. It remains, with 5 s, only before a configuration shrinks. Silence counts for nothing while the proposer is saturated.

## Clean shutdowns

The first rule never shrank a configuration for a shutdown, so that a stopped ring would not depend on its last 4 peers. On real processes, 4 of 8 peers that shut down a second apart then ended the quorum.
Now a second stopping or offline voter shrinks the configuration if 4 others remain. If fewer remain, as when all stop at once, nothing changes.
That still failed for shutdowns without a gap: each peer took itself for the only one, and left at once. A peer now waits 250 ms before it decides.
With replication 5 and round trips of 1.2 s, 3 stopping voters had no successor, and the 3 s were too short. Holders outside their target ranges now stand in, and the timeout grows to 15 s under saturation.

When 8 of 9 voters stopped at once with 1.2 s per disk operation, the 3 s ended the quorum in 3 of 6 seeds; a benchmark had seen that on a busy machine. A peer now waits for the longer timeout while a quorum depends on stopping peers: 0 of 6.

## Peers of another wire version

One packet counted for 600 s, so an upgrade stayed unavailable that long. A shorter lifetime alone would end while an old peer runs but backs off. The router now sends it the token of the version check every 3 s, which the release already echoes.
With 2 of 6 real peers upgraded 45 s late, answers were normal 27 s after they had stopped, in both of 2 runs.

## Retries

Full voters refuse the same unsaved records in every spread. Two proposers retried that every 10 s, each second time with a new proposal: 1.7 to 2.0 MB in 2 minutes among 5 peers.
A retry now doubles its interval up to 5 minutes while the candidates stay the same, and proposes anew only for other voters. That alone left 0.87 MB; [slices-under-quorums](slices-under-quorums.md) has the rest.

## A recovery that outlives its failed try

A try that some holders refuse leaves an unfinished lineage at the others. They keep it active for 20 s, in case the recovery goes on. The recovery also waited 20 s for the range to settle, and so reported a conflict just before that ended. It now waits 60 s.

## The design at 47e6cf01

### Choosing voters

Each peer advertises its **target range**: what placement would have it keep, up to twice its required length. It is empty while the peer stops or leaves. The next configuration has up to 9 peers, one per machine, in this order:

| Peers | Are chosen |
|---|---|
| Voters that have room, and the address in their target range | Always |
| Other such holders that are `complete`: by uptime, public ones first, nearly full ones last | To fill vacancies |
| Voters whose target range no longer has the address | Until a successor has caught up, unless that is too full to |
| Complete holders outside their target ranges | If several voters are stopping or offline |
| Voters that are stopping, have just gone offline, or are silent beside another that is | If there is no successor, and they are alone or fewer than 4 would remain |
| Full voters, other complete holders, and offline voters | While fewer than 4 would remain |
| Voters that are leaving, or whose disk has failed | If no other holder is complete |

There are never exactly 2 voters. Where only 3 holders stay, they keep at most 2 departing voters, and so remain a quorum; 2 keep 1, unless fewer than 4 peers in view stay.
A restarted voter is named anew once it is `complete`, which ends its discount. A clean shutdown waits up to 8 s for its votes to be handed over, or 30 s under saturation or while a quorum depends on stopping peers.
A slice always covers the addresses at which its peer can vote.

### Changing voters

The voters propose in one order at all addresses: public ones first, then by peer ID. One peer thus changes many adjacent ranges in one attempt, with one request per step and voter.
The other complete holders follow by distance, as do all where a voter is nearly full. Each waits 4 to 6 s longer than the one before, or a fifth of that once several voters have failed.

| The first proposer finds | And waits |
|---|---|
| A voter that stops or is full, or an offline one beside another that is offline or restarted | Not at all |
| One offline voter of 9 | 10 s |
| A vacancy, or a surplus or restarted voter | 2 s; 3 minutes for only restarted ones under saturation |

For 12 s after a voter has failed, the first two proposers ping the others every 2 s. A voter that has lost its vote to damage proposes for itself. Only the founder proposes the first configuration after its own.

```mermaid
sequenceDiagram
    participant P as Proposer
    participant I as Present voters
    participant C as Next voters
    P->>I: Probe
    P->>C: Probe
    P->>I: Merge the proposal; collect round
    P->>C: Merge the proposal; collect round
    P->>C: Spread round
    P->>I: Merge the installed configuration, as at all holders
```

The **probe** durably reserves an epoch above every epoch, floor and reservation in the range, and needs a quorum of the present and of the next voters. Without it, a proposal whose voters are gone could
block the range. Adjacent ranges with the same next voters get one epoch, so histories coalesce. A proposer that finds an unfinished proposal finishes that first. It adds none with the same voters, and none to a history of 64 configurations.

Where the view shows too many voters offline, a holder sends no probe, proposal or collect. It only asks a few holders for a newer history, at intervals of up to 30 s.

A voter outside its target range polls the holders until it learns that it is replaced. The poll also gives the history to holders that are beyond its view, as when many peers join one founder.
