# Journal

Each entry records a design decision or a check: the problem, the options with their numbers, and what failed. An entry describes the code of its
time, so its figures may be outdated. The [manual](../docs/architecture.md) describes the present. Each file in [bugs](bugs) records one bug: who found it, its cause, its fix and its test.

## Key decisions

| Decision | Entries |
|---|---|
| Voter quorums decide what is saved, absent and complete. Inferring that from views and clocks failed, and the price is that a minority no longer saves. | [voter-quorums](voter-quorums.md) |
| The voters shrink to no fewer than 6, whose quorum is the 4 machines that a write needs. | [voter-minimum](voter-minimum.md) |
| Regions are computed from a sorted index, and small differences are decoded from sketches. | [region-index](region-index.md), [discovery-sketches](discovery-sketches.md) |
| A catch-up uses many sources, and asks its voters during the transfer. | [catch-up-scheduling](catch-up-scheduling.md), [overlapped-check](overlapped-check.md), [where-the-time-goes](where-the-time-goes.md) |
| Records travel as columns, and are verified in SIMD lanes. | [batch-columns](batch-columns.md), [batch-verification](batch-verification.md) |
| Every figure is measured behind NAT, and public peers forward for the others. | [home-network](home-network.md), [nat-transport](nat-transport.md), [proof-of-reachability](proof-of-reachability.md) |
| Short requests need no connection. | [exchanges](exchanges.md), [datagram-budget](datagram-budget.md) |
| A peer knows only its neighborhood exactly. | [neighborhood](neighborhood.md), [membership-budget](membership-budget.md) |
| Peers report their backlog, one controller paces all work, and all retries share one budget. | [admission-by-backlog](admission-by-backlog.md), [load-controller](load-controller.md), [burst-collapse](burst-collapse.md) |
| A peer's cost follows its wake-ups and packets, because its caches are cold. | [cost-of-a-peer](cost-of-a-peer.md), [idle-wake-ups](idle-wake-ups.md), [datagram-path](datagram-path.md), [router-steady-cost](router-steady-cost.md), [cost-of-membership](cost-of-membership.md), [cost-of-a-read](cost-of-a-read.md), [cost-of-a-partition](cost-of-a-partition.md), [cost-of-a-write-on-cold-caches](cost-of-a-write-on-cold-caches.md), [allocators-and-linking](allocators-and-linking.md) |
| The store is an own append-only log. | [store-log-format](store-log-format.md) |
| An author withdraws a record by another record at the same address. | [retractions](retractions.md) |
| A recovery names the lineages that it replaces, and no timeout decides that. | [replaced-lineages](replaced-lineages.md) |
| Returning a record needs a quorum, as denying one does. | [confirmed-reads](confirmed-reads.md) |
| An import withdraws only what it can prove to be its own. | [import-ownership](import-ownership.md) |
| An import compares rows exactly within a dataset, and asks instead of guessing. | [import-datasets](import-datasets.md), [import-formats](import-formats.md) |
| The unchanged peer runs in a seeded simulator, under a checker that shares no rule with it. | [simulation](simulation.md), [strict-checker](strict-checker.md) |

## Replaced designs

These entries describe mechanisms or figures that are **gone**.

| Entries | Replaced by |
|---|---|
| Inferred completeness: [completeness-state-machine](completeness-state-machine.md), [lagging-stores](lagging-stores.md), [catch-up-completeness](catch-up-completeness.md), [completeness-and-absence](completeness-and-absence.md), [outdated-stores](outdated-stores.md), [store-lineage](store-lineage.md), [handoff-announcements](handoff-announcements.md) | [voter-quorums](voter-quorums.md) |
| Saves by any 3 holders, and misses by all but 2: in part [write-path](write-path.md), [direct-writes](direct-writes.md), [read-path](read-path.md) | [quorum-writes](quorum-writes.md), [quorum-reads](quorum-reads.md) |
| The checker's exception: in part [checker-for-absence](checker-for-absence.md), [exception-review](exception-review.md) | [strict-checker](strict-checker.md) |
| Similar rows in an import: in part [import-duplicates](import-duplicates.md) | [import-datasets](import-datasets.md) |
| The links between neighbors: in part [join-cost](join-cost.md) | [skip-graph](skip-graph.md) |
| Admission by inferred queuing delay: in part [load-controller](load-controller.md), [burst-collapse](burst-collapse.md) | [admission-by-backlog](admission-by-backlog.md) |
| Admission without pacing of background work: [overload](overload.md) | [load-controller](load-controller.md), [burst-collapse](burst-collapse.md) |
| Connections and relays by iroh: in part [transport](transport.md), [relay](relay.md) | [nat-transport](nat-transport.md) |
| Figures without NAT or voters: [baseline](baseline.md), [all-public-catch-up](all-public-catch-up.md), [all-public-scale](all-public-scale.md), [real-scale-runs](real-scale-runs.md), [rehearsal](rehearsal.md), [scale-of-release-0.2.0](scale-of-release-0.2.0.md) | [Performance](../docs/performance.md), [Scale](../docs/scale.md) |

## By topic

| Topic | Entries |
|---|---|
| Reconciliation | [region-index](region-index.md), [discovery-sketches](discovery-sketches.md), [discovery-dense-differences](discovery-dense-differences.md), [discovery-fixed-cost](discovery-fixed-cost.md), [discovery-results](discovery-results.md), [round-cost-under-loss](round-cost-under-loss.md), [short-streams](short-streams.md) |
| Catch-up | [catch-up-targets](catch-up-targets.md), [work-unit-queue](work-unit-queue.md), [where-the-time-goes](where-the-time-goes.md), [small-catch-up-latency](small-catch-up-latency.md), [catch-up-scheduling](catch-up-scheduling.md), [catch-up-round-trips](catch-up-round-trips.md), [overlapped-check](overlapped-check.md), [join-round-trips](join-round-trips.md), [catch-up-pipeline](catch-up-pipeline.md), [catch-up-memory](catch-up-memory.md), [batch-columns](batch-columns.md), [stream-dictionaries](stream-dictionaries.md), [batch-verification](batch-verification.md), [batch-hashing](batch-hashing.md), [floating-point-lanes](floating-point-lanes.md), [fewer-splits](fewer-splits.md), [pacing-headroom](pacing-headroom.md), [source-latency](source-latency.md), [mass-returns](mass-returns.md), [kitsune2-comparison](kitsune2-comparison.md) |
| Voter quorums | [voter-quorums](voter-quorums.md), [voter-changes](voter-changes.md), [cost-of-voter-changes](cost-of-voter-changes.md), [quorums-without-recovery](quorums-without-recovery.md), [lineage-origins](lineage-origins.md), [rehearsal-with-voters](rehearsal-with-voters.md), [run-of-40000-peers](run-of-40000-peers.md), [scale-targets](scale-targets.md), [catch-up-under-quorums](catch-up-under-quorums.md), [quorum-fault-test](quorum-fault-test.md), [catch-up-and-write-fault-test](catch-up-and-write-fault-test.md) |
| Placement and repair | [slices-under-quorums](slices-under-quorums.md), [saturation-collapse](saturation-collapse.md), [room-for-votes](room-for-votes.md), [confirmations-of-full-holders](confirmations-of-full-holders.md), [slices-and-handoff](slices-and-handoff.md), [slice-hysteresis](slice-hysteresis.md), [repair-queue](repair-queue.md), [author-audit](author-audit.md), [full-network](full-network.md), [fault-recovery](fault-recovery.md) |
| Writes, reads and load | [write-path](write-path.md), [direct-writes](direct-writes.md), [write-obstacles](write-obstacles.md), [quorum-writes](quorum-writes.md), [cheap-requests](cheap-requests.md), [writes-in-a-partition](writes-in-a-partition.md), [cost-of-a-write](cost-of-a-write.md), [faults-of-merged-changes](faults-of-merged-changes.md), [read-path](read-path.md), [quorum-reads](quorum-reads.md), [load-controller](load-controller.md) |
| Membership and time | [neighborhood](neighborhood.md), [skip-graph](skip-graph.md), [membership-budget](membership-budget.md), [routing](routing.md), [rejoining](rejoining.md), [join-cost](join-cost.md), [probe-scheduler](probe-scheduler.md), [evicted-contacts](evicted-contacts.md), [ring-merge](ring-merge.md), [second-ring](second-ring.md), [network-time](network-time.md), [network-time-votes](network-time-votes.md), [suspend](suspend.md) |
| Transport and NAT | [transport](transport.md), [nat-transport](nat-transport.md), [tcp-links](tcp-links.md), [transfer-start](transfer-start.md), [link-shares](link-shares.md), [home-network](home-network.md), [exchanges](exchanges.md), [datagram-budget](datagram-budget.md), [relay](relay.md), [send-buffers](send-buffers.md), [stream-response-times](stream-response-times.md), [wire-evolution](wire-evolution.md) |
| Storage | [store-log-format](store-log-format.md), [store-open-time](store-open-time.md), [parallel-indexing](parallel-indexing.md), [full-disk](full-disk.md), [write-status-after-damage](write-status-after-damage.md), [file-system-faults](file-system-faults.md), [author-tags](author-tags.md) |
| Corrections | [retractions](retractions.md), [copies-outside-the-slice](copies-outside-the-slice.md), [matched-retractions](matched-retractions.md) |
| Platforms and source | [platforms](platforms.md), [module-structure](module-structure.md) |
| Import, queries and the web page | [import-content](import-content.md), [import-formats](import-formats.md), [import-datasets](import-datasets.md), [import-remaining-faults](import-remaining-faults.md), [import-duplicates](import-duplicates.md), [import-cache](import-cache.md), [import-log](import-log.md), [import-throughput](import-throughput.md), [incremental-listing](incremental-listing.md), [researcher-queries](researcher-queries.md), [concurrent-listings](concurrent-listings.md), [corrections-and-current-sets](corrections-and-current-sets.md), [web-page](web-page.md), [peer-process](peer-process.md), [interface-timings](interface-timings.md) |
| Simulation and the checker | [crate-interfaces](crate-interfaces.md), [simulation](simulation.md), [checker-for-absence](checker-for-absence.md), [strict-checker](strict-checker.md), [quorum-model](quorum-model.md), [campaign-triage](campaign-triage.md), [misbehaving-peers](misbehaving-peers.md), [large-simulation](large-simulation.md) |
| Large runs | [second-run-of-40000-peers](second-run-of-40000-peers.md), [emulation-cost](emulation-cost.md), [full-stores](full-stores.md), [archive-loader](archive-loader.md) |

## Checks and reviews

| Kind | Entries |
|---|---|
| Independent checks, in order | [independent-check](independent-check.md), [final-check](final-check.md), [third-check](third-check.md), [fourth-check](fourth-check.md), [fifth-check](fifth-check.md), [sixth-check](sixth-check.md), [seventh-check](seventh-check.md), [retraction-fault-test](retraction-fault-test.md), [release-0.3.0-scripts-and-upgrades](release-0.3.0-scripts-and-upgrades.md), [release-0.3.0-check](release-0.3.0-check.md) |
| Reviews | [code-review](code-review.md), [ci-time](ci-time.md), [checker-review](checker-review.md), [caveat-review](caveat-review.md), [cryptography-review](cryptography-review.md), [transport-review](transport-review.md), [import-review](import-review.md), [import-fault-test](import-fault-test.md), [test-change-review](test-change-review.md), [test-change-review-2](test-change-review-2.md), [test-change-review-3](test-change-review-3.md), [test-change-review-4](test-change-review-4.md), [test-change-review-5](test-change-review-5.md), [test-change-review-6](test-change-review-6.md), [test-change-review-7](test-change-review-7.md), [test-change-review-8](test-change-review-8.md), [test-change-review-9](test-change-review-9.md), [test-change-review-10](test-change-review-10.md), [test-change-review-11](test-change-review-11.md), [test-change-review-12](test-change-review-12.md), [test-change-review-13](test-change-review-13.md), [cost-of-the-bug-fixes](cost-of-the-bug-fixes.md), [exception-review](exception-review.md), [exception-review-2](exception-review-2.md), [transport-review-2](transport-review-2.md), [release-0.2.0-user-check](release-0.2.0-user-check.md) |
