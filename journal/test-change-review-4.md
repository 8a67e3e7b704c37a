# Fourth review of changed tests

A model that wrote none of them read the changes from `eb3a0f1` to `3ff073b` that altered or removed a test, a checker rule or the simulator. Verdicts are from reading, unless they
name a run. Of the successors of the deleted Python process tests, only the names were read. Nobody else has reviewed the reviewer's own changes, which [another entry](exception-review.md) describes.

## Weaker

| Change | What was lost | Outcome |
|---|---|---|
| `leave_waits_for_the_fourth_copy_…` draws its record opposite the author's slice | Failing disks among the slice's other holders. The former test was run, and fails. | It hid [a bug](bugs/failing-disks-block-leave.md), which has its own test. The new version is as strict about the fourth copy. |
| `holders_that_refused_a_record_…` has 3 appended replicas and smaller quotas | A real save, after which the full peers withdraw. The former test was run: it gives no wrong answer, and rightly awaits a last holder that it does not restart. | Restored with that holder: `holders_that_withdrew_for_lack_of_room_…` |
| `stalled_handoff_is_quiet_…` limits the source's quota | The source need not end empty. | Accepted: its slice can grow. It has no record outside it, and 4 replicas of each are required. |
| The page's recent records after large ones | It required all 60 rows or a button, and requires a notice. | Accepted: the omission is stated. The list still ends at 2 MiB. |
| Three browser tests of open bugs, deleted | No test shows the low "Fetched by sync", which is open. The reworded problem has none. The advice to forward a port has only unit tests. | Open for the first |
| A move to a link with a long round trip | The test resets the baseline itself. A simulation covers the call. | A rise without a new IP address still refuses batches, and has no test. |
| Two tests of an import that cannot search expect exit code 1 instead of 4 | They matched the manual of 0.2.0, where 4 includes "unavailable". | As strict, but the former ones were not wrong. It is a breaking change. |

## As strict, or required

| Change | Reason |
|---|---|
| Two silent holders after a loss | The former record was 0 s old, so a read may miss it. The successor requires `unavailable`, and also an uncovered listing. |
| A damaged last holder | The former claim was hand-made; the successor runs the history. A stored claim without departed holders still needs `lumen recover`. |
| An image from the last minutes; a truncated backup | Each is split into a fixed case and an expected failure with the rest. |
| `short_outage_awaits_no_holder_…` supplies `sent_at` | Real rounds send it. A peer of 0.2.0 does not, and must not count. |
| `neighborhood_is_known_in_five_round_trips_…` dismisses the survivors' suspicion | It required no suspicion after a loss of half of the machines, against P3. Its limits are unchanged. |
| The slow holder that is not hedged runs 8 seeds | The same assertion must fail in one. |
| Checker: a lone first image may withdraw | It equals a founder without a neighbor. The rule needs no other peer online before the image or since, and `leave` is still judged. |
| Checker: an old image must be linked to a ring; an intact reader is evidence at once | Stricter. The second had no test, and has one. |
| Packet numbers in simulated QUIC packets | Real ones differ too, and equal ones would count as replays. |
| The test proxy ignores a third sender | Its packets belong to no round of the test. |
| The options of a continued import | It uses a real entry, and has a third case. |
| The `internet` fixture skips without namespaces | Its tests were skipped then too. Two of them guard fixes, so CI must have namespaces. |
| Python tests of fixed bugs in relays, NATs, quotas, limits, handoffs, partitions, replays and commands, deleted | Each has a deterministic test for the same trigger. None of those uses real NATs or a frozen file system. |
| Other expected failures that became ordinary tests | Each keeps its assertion or adds cases. |

## Later changes

Another model that wrote none of them read the changes from 3ff073b to 2a2feb4. None hides an unlisted bug.

| Change | Verdict |
|---|---|
| The `leave` test lost its second record | Weaker: it had failed on an open bug. That set-up is restored as an expected failure. |
| A departure is churn after 3 rounds instead of 1 | Weaker on availability; the former assertion was unsafe. |
| The model's `pass_time` runs due merge rounds | As strict |
| Two cases of `formatted_number_keeps_its_meaning` | Both are expected failures and known issues. |
| `is_record_in_another_ring` | Weaker, and as the manual says |
| `Miss::is_exempt` and the outage witnesses | Stricter |
