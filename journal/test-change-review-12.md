# Review of the changed tests from 46f1603d to 60e6799f

The reviewer, a model that wrote none of the changes, read every hunk that changes an existing test or the simulator, except the import's, of which it read one. Its own changes, under "Restored", have had no second reader. All figures are from simulation.

## Restored

| Test | What was weaker | Now |
|---|---|---|
| `no_record_is_sent_to_a_peer_without_room` | Each restarted peer had to use all its room within 20 s, and then only all together half of it. The stated reason was wrong: the peer did lack records of its essential range, but had chosen sources that lacked them too. The old form fails on 4 of 7 seeds for that. | Each must use all its room, within 180 s more. That holds on 12 of 12 seeds. The bound on the bytes, twice the room that was used, is stricter than the old one. |
| The misbehaving holder of `behaviors.rs` | Its response to `Get` had no ballot, also at 46f1603d, so the reader could not decode it and never checked the record. | It is well-formed, and the two tests of invalid records assert that it was requested. The one of future records fails without the reader's check. |
| `all_holders_of_an_address_leave_at_once_…` | Only the last joiner could lack records of its earlier slice until gossip. When the third last did too, every peer was excused for each record that it lacked at the save, which hid lost pushes. | Only the last 5 joiners are excused, who start about a second before the save. That is still weaker by 4 peers; why the news of a join came later was not traced. The gained ranges, which are the test's subject, were never excused. |

## Still weaker

| Test | What is weaker | Verdict |
|---|---|---|
| `no_priority_starves` | In an overload, 100 requests had to start in 10 s, and now 1 to 5. | Intended by [admission by backlog](admission-by-backlog.md). |
| `author_of_one_record_per_second_does_not_shed`, `author_with_little_demand_is_not_refused_a_small_batch`, `one_batch_or_burst_behind_waiting_requests_starts_no_shedding` | Deleted. Their successors assert the opposite: in an overload, an author of few records is refused too. | Intended: such authors sustained [a collapse](bugs/moderate-burst-is-never-refused.md). It costs availability. |
| `overload_is_detected_during_and_after_a_constant_delay`, `varying_delay_stays_an_overload` | Deleted. A long round trip without a reported backlog refuses only behind unsaved records. | Intended. The simulator's tests of overloads are unchanged. |
| `batch_waits_for_the_end_of_a_backlog_…` | New, and then changed from 100 records to 10. By the code, a batch of over 80 needs 4 s without a backlog, of the 6 s that it may wait. | Open: no test shows that a large batch survives a short backlog. |
| `time_as_a_key_identifies_no_row_of_another_file` | New, and then it lost Unix times in seconds and in milliseconds, for an ISO time. Such keys now cause a needless question whatever the column's name. | Intended, because the names had leaked withheld rows. `known_issue_unix_time_is_taken_for_a_serial_number` and the README show it. |

## As strict or stricter

| Test | Change |
|---|---|
| `round_between_any_kinds_…` | Two pairs of hosts must take exactly one hop less. The limits on bytes are unchanged. |
| `stalled_writes_leave_a_thread_for_other_disk_jobs` | It tests the pool that now runs the disk jobs. The runtime's blocking pool runs no durable write of the store, and has Tokio's default of 512 threads. |
| `changed_slice_costs_few_datagrams_in_a_new_ring` | It counts by kind, with a limit of 1.7 instead of 1.6. Its author measured 1.75 to 1.87 for the old code, and 1.62 to 1.70 for the new, so it is stricter, with hardly any margin. |
| `read_that_has_met_a_future_copy_confirms_no_absence` | A read now asks only a quorum, which could lack the copy, so the test's premise was chance. One voter without the copy is now late by 1 s. The assertion is unchanged, and its author saw it fail without the rule. |
| `partition_of_few_machines_keeps_the_views_small` | New, and then changed from under 100 of 150 peers to under 80 of 100. Without its fix a view has all 99 others (arithmetic). |
| Two tests of acknowledgements | The same cases, through the batch verification. `each_message_of_a_batch_gets_its_own_verdict` covers a mixed batch. |
| Six expected failures on real processes | They must pass now, with unchanged bodies. |
| The simulator's host | Datagrams report their wait, and processes have ticks. The receive queues are optional, and the default queue is unchanged. |
| Tests of links, probes, the disk monitor and misbehaving sources | Only signatures, and added cases. |

## New tests, with their fixes switched off

| Test | Switched off | Result | Limit |
|---|---|--:|--:|
| `idle_peer_rarely_wakes_…` | The shared ticks | 2.47 wake-ups/s | 1.5 |
| The same | The skipping of the store's maintenance | 0.52 disk jobs/s | 0.1 |
| `partition_causes_few_voting_packets` | The fallback to a few holders | 7.8 packets/s | 5 |

## A failure that was not reproduced

`failures_are_repaired_only_where_an_address_lacks_holders` failed once, on an unpublished tree based on 1fe2288b. With its kills delayed by 0 to 15 s, 20 of 20 runs passed.
The last slice grew after 667 to 672 s of the 700 s that it allows, most of which is the grace period. So anything that restarts that period 30 s later fails it.

## A race in a browser test

`test_write_without_a_quorum_is_shown_on_four_machines` failed once. It killed the 5 oldest of 9 peers as soon as all were complete. While only 5 or 7 vote, most voters can be among the survivors, and the write is then rightly saved:
in 5 of 150 starts of real processes. The test now waits for 9 voters first, after which 240 of 240 writes were pending on 4 machines. Its assertions are unchanged.
