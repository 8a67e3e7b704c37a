# Open: read-back from 0.2.0 holders stalls an author with a download limit

**Found by** the storage tester, a model, on real processes. It is a regression of [reading records back](bug-old-holder-acknowledges-damaged-copy.md).

**How it showed.** An upgraded author wrote to five 0.2.0 holders. At `--download-limit 100kB`, 20 records of 60 kB took 75 s instead of 0.2 s. At 10kB, one such record was still pending after 630 s,
with a false `holders_unavailable`, although all five holders stored it. Later records are not sent meanwhile, so they exist on one machine. With upgraded holders, the 20 records take 0.6 s at 10kB.

**Cause**, from the source. `verify_copies` downloads every record from 4 holders at once, within the attempt's deadline. A chunk of 16 counts only when all its reads have ended, and each attempt starts over.

**Proposed fix**, not tried. Count each copy when its read ends, keep the verified copies across attempts, and bound the bytes of concurrent reads by the download rate.

**Test.** `known_issue_read_back_stalls_the_write_of_an_author_with_a_download_limit`, with mock holders. Its control has no limit.
