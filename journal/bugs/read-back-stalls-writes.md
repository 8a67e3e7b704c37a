# Read-back from 0.2.0 holders stalled an author with a download limit

**Found by** the storage tester, a model, on real processes. It is a regression of [reading records back](old-holder-acknowledges-damaged-copy.md).

**How it showed.** An upgraded author wrote to five 0.2.0 holders. At `--download-limit 100kB`, 20 records of 60 kB took 75 s instead of 0.2 s. At 10kB, one such record was still pending after 630 s,
with a false `holders_unavailable`, although all five holders stored it. Later records are not sent meanwhile, so they exist on one machine. With upgraded holders, the 20 records take 0.6 s at 10kB.

**Cause.** `verify_copies` downloaded every record from 4 holders at once, within the attempt's deadline, and each attempt started over.

**Fix.** A filtered scan of 0.2.0 reads every candidate and summarizes the IDs of the intact ones, so a filter that matches nothing verifies copies without a transfer.
One scan covers a run of one author's records, which the own index bounds. What it leaves unverified is scanned again in 16 parts. Pacing the downloads would still have cost 3 copies of each record.

| Records at a limit of 10kB (real processes, one run, debug build) | Before | After |
|---|---|---|
| 1 of 60 kB | Pending after 30 s | 0.2 s |
| 20 of 60 kB | Pending after 30 s | 1.1 s |
| 20,000 of 200 B | Refused as overloaded | 20 s |
| 1,000 of 200 B, with timestamps among those of 3,000 earlier ones | Refused as overloaded | 24 s |

Resubmissions still replaced every damaged copy at real 0.2.0 holders.

**Tests.** `author_with_a_download_limit_saves_at_holders_of_release_0_2_0` and `scan_of_a_holder_of_release_0_2_0_counts_only_its_intact_copies`, with mock holders.

**Cost.** A holder also reads up to 8 other records of the author per record. Records that lie sparsely among the author's earlier ones, as in the last row, need up to one request each.

**Open.** With `--upload-limit 10kB` at all five holders, one record of 60 kB takes 12 s, and 3 of 20 miss their 30 s. A 0.2.0 author saves none of them in that time,
so verification is not the cause. By the source, the coordinator's forwarding is.
