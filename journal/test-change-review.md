# Review of changed tests, and of completeness

A fault test may be replaced only by one as strict, and someone else must check that. The new transport, the completeness state machine and
the repair queue changed many tests. A model that wrote none of them read the difference from f7c349f to a9a44d2 in the test
directories, the checker and the scenarios, compared the names of all test functions in both commits, and listed every `#[ignore]`.
New tests were not judged. All verdicts are from reading.

## Weaker

| Test | What was lost | Outcome |
|---|---|---|
| Checker, `not_found` and catch-up | While no public peer was online, no copy counted as reachable. A wrong `not_found` was then exempt although every holder was online with the record. | Narrowed in 27bf4b9 to peers that have not been online together since they had an introducer, with a test. |
| Checker, `not_found` in a partition | An old disk image of any peer, also of one that never held the address, excused a record that had converged before the partition. | Narrowed in 27bf4b9 to an image of a holder of the address on the reader's side. One such holder still suffices, so this remains weaker than at f7c349f. |
| `sender_without_the_secret_causes_no_key_derivation` | Deleted with iroh's socket. | Restored in `trust.rs`. |
| `range_that_was_withdrawn_and_regained_confirms_nothing` | Deleted with the chunk table. It guards handoff confirmations, and the model has one fixed range. | Restored in `versions.rs`. |
| `stalled_link` | The proxy first ran a request between the same two peers, so first contact no longer counted toward 8 kB and 6.5 kB. | Restored in fba90d8: each peer warms up with a third. |
| `holder_whose_slice_keeps_growing_is_checked_exactly_twice` | Its 5 stalling holders now rightly prevent `complete`. The successor has one, and never reaches the rule that limits a holder to two checks. | The rule is deleted. A pass checks each holder once. |
| `unvalidated_source_receives_at_most_three_times_its_bytes` | It allows one ping of 79 B more. | Accepted: without that ping, a source that has used its allowance could not be validated. The manual states it. |

## Changed for required behavior

| Tests | Change | Required by |
|---|---|---|
| `dead_neighbors_do_not_delay_a_small_difference`, `push_in_flight_causes_no_wait_for_dead_holders`, `check_catch_up` with 3 or more mocks, `complete_includes_records_of_holders_that_appear_after_many_listings`, the unit tests of overdue checks and silent holders | Three silent holders now keep a range `partial`. The records must still arrive within the old times, and 2 dead holders still delay nothing. | Design: "Slowness is no evidence. An online holder that may have a record is awaited, unless the others that answered intersect every write quorum." |
| `partial_time_accumulates_across_restarts`, `majority_of_current_stores_recovers_after_a_long_outage`, the `Complete` states after 24 hours in `outdated_stores` and `recovery`, `quorum_counts_intact_stores_of_the_newest_holder_set` | No majority and no timer ends an outage. Three tests still wait over 24 hours. | Design: "only all of the last holders, or an operator's explicit command, close the gap." |
| `suspicion_survives_a_restart_and_ends_after_an_hour` | It loses 5 of 12 machines. A new test requires that the loss of 6 stays suspected. | P3's exception holds only if "nothing that a reachable holder has stored or seen distinguishes that from churn". |
| `restart_omits_old_records_that_reached_eight_machines` | Its successor bounds bursts and totals over 64 s instead of one window of 10 s. | Design: "one prioritized, paced repair queue". |
| `requested_round_counts_an_unanswered_probe_and_the_handshake` | A round no longer dials after an unanswered probe. The limit fell from 16 to 8 kB. | P5, also "with 15% loss or a 7 s stall". |
| The two `firewalled_*` tests of `isolation`, `blocked_datagram_port_delays_only_the_first_request`, the relay case of `large_messages_and_relayed_peers_use_a_stream`, the taken datagram port, `ipv6_socket_excludes_ipv4`, the port pairs, `rebind_*` | A second UDP port can no longer be blocked or taken. Peers without UDP are tested in `nat.rs`. One whose contacts are all gone can no longer be found by a probe. | Design: "One UDP socket for exchanges and QUIC", "IPv4 and IPv6". |
| Scenarios and regression seeds | They run in home networks, so an old seed keeps its faults but not its packet schedule. Only public peers' addresses count as surviving, and an operator restores a public peer if none is left. | Requirements: "every fault run uses a home network". |
| Checker, availability | A write is not savable over a slow link (a new fault) or without a public peer. | The same sentence. |
| `only_the_specified_header_is_accepted` | An unknown service is refused without closing the connection; `evolution.rs` tests that. | Design: a peer skips "fields and messages that it does not know". |
| A ticket's 8 contacts | It has 4. | A ticket "stays short enough to paste into a chat message". |
| Checker, catch-up after an operator's new ticket | For 2 minutes only a peer's neighbors count as reachable, as after a heal. Regression seed 2547 had its only copies in a ring of which no other peer had an address. The excuse covers every peer, which is wider than that case. | No protocol can reach such a ring, and NAT makes it possible without a partition. |
| Checker, admission | Without a public peer, wrong clocks are not required to be outvoted. | Network time needs neighbors. |
| The simulated handshake, and `handshake_costs_a_round_trip_and_11_kilobytes` | It costs 5 kB, and a forwarded connection counts both hops. That makes P5 easier for a direct dial, and came after seeds had failed with 16.0 to 16.8 kB. | It is the [measured](nat-transport.md) 4.7 to 5.0 kB of the new transport. The limit of 16,000 B is unchanged. |
| Round probes | A round is not judged while a full disk declines records. | P5 is about peers that "already agree". |

## As strict, or stricter

| Tests | Reason |
|---|---|
| Mock peers, forged records and acknowledgements | New encodings. The test of forged peer records keeps its positive control. |
| `repeated_packets_do_not_multiply_a_response` | Its limit rose from 80 to 106 kB, but the bytes now include 61 B of encryption for each of about 450 packets. |
| `datagrams_fit_the_minimum_ipv6_mtu` | Every packet of the in-memory network is checked. The review first reported this as lost, wrongly. |
| `peer_without_the_ticket_receives_no_byte` | The old cases now pass the router with the true secret, so that they reach the stream's proof. A new case has a wrong secret throughout. |
| The workload | Only the batches of the new faults are retried when refused as overloaded. |
| Version report, relay failover, pool, address validation | Ported, with the same assertions. |
| `lagging_time_bound_shortens_the_authority_to_confirm_absence` | A full disk now vetoes at once, so a stalled disk makes the rounds fail. |
| `sole_recorded_holder_waits_for_three_partial_holders`, `rounds_that_a_slow_clock_limits_complete_no_recovery` | They still forbid `complete` without the records. |
| `fault_runner` | `--unshaped` is its previous network. |
| `bodies_beyond_the_memory_bound_are_refused_before_they_are_sent` | Its clients send slowly, because stalled ones are now evicted. |
| Import and browser | Every import case is in the split files, a few with other messages. The three tests marked `chromium_only` ran only there before. |
| Checker | Stricter: a miss is also judged without a partition's excuse for spread copies, a catch-up also for records that have spread, and listings, `leave` and `unavailable` are new. Two ignored tests of known faults now run. |
| `#[ignore]` | Three measurements remain, as at f7c349f. Two tests were ignored for under an hour, and run again. The switch that kept the new faults and checks out of CI is gone. |

## Completeness, reads and repair

The same reviewer read `lumen-completeness`, `slice/`, `reads/`, catch-up, the rounds' sessions and `repair/` (without `saves.rs`),
looking for wrong answers and for races that a single-threaded simulator cannot show.

| Finding | Sequence | Outcome |
|---|---|---|
| `syncing` without end or cause | The only complete holder answers heartbeats, but each transfer from it fails. While any neighbor advertises `complete`, no check ran, no write was acknowledged and no problem was shown. | Fixed in de435b6, with a test: a source that has failed twice is no longer awaited. |
| `leave` before the withdrawal | With an empty index the progress was zero at once, while the peer still acknowledged writes. | Fixed in ea91a3b, with a test: an empty peer withdraws first. |
| An early `complete` | A record is saved on this peer and 2 others. This peer loses its disk and restarts before gossip, and both others are late. Its own empty store counts as the third replica. Gossip repairs that within the 10 minutes of P3. | Not changed. The manual states it. |
| The manual on saturation | It said that `not_found` then needs every holder. The wait is only longer. | Corrected. |

The reading missed two faults that campaigns found minutes later, so its lack of a finding is weak evidence.

- A false `complete`: 3 of 4 holders had full disks and served as complete sources, and the only one with the record was skipped as late.
  The reviewer had seen that such a holder advertises `complete`, and wrongly assumed that the record still had 3 replicas. Fixed in a9c6671.
- A range that stayed `partial` after all of its holders had withdrawn it and taken it back. Fixed in de435b6.

Both fixes were read, without a finding.

A joiner that stayed `syncing` in about 1 of 35 starts of 4 real peers had read an empty slice and then the duties of the resized one,
and divided the ring into units of one address. That is inferred from its log; after 3f104f4, 200 starts had no such case.

| Checked without a finding | Why it holds |
|---|---|
| Lost wake-ups | The catch-up loop marks the duties as seen before a pass, and each failed or uncounted check sets a retry time. The other loops use stored permits or poll. |
| An answer and its look-up | The version is read under the lock before the index snapshot, and the answer is revised afterward. Damage and the neighborhood are applied at each lock. |
| Listings | A step ends at the first chunk boundary and at the shortest scan. A failed look-up or a disrupted view names the range. |
| Deletion | Only offered records that were not declined count, once for each other machine, where the holder was complete throughout. The test for growth and the count that blocks growth share one lock. |
| Locks and times | The slice lock is taken before those of membership and the router, never after. Times that are subtracted are read under it. |
