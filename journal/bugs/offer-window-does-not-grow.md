# `lumen sync` took 90 s during a catch-up of 2 s

**Found by** the tester of the quota and transfer fixes, a model.

**Symptom.** At a round trip of 100 ms, `lumen sync` on a peer that was catching up on 80 MB took 90 s and received no record.

**Cause.** The [window of offers](rounds-canceled-on-slow-links.md) grew only by requested bytes. Records that another round had fetched, or that the receiver
declined, were offered at 64 KiB per round trip. Gossip rounds use the same window.

**Fix.** An unrequested record grows the window by an eighth of its size, up to 2 MiB. Growth by the full size was rejected: such records do not measure the link,
so a slow source could claim the rest of the backlog.

**Tests.** `unrequested_records_take_few_round_trips` (1,221 round trips without the fix, under 80 with it) and `unrequested_records_keep_the_window_small`.

**Cost.** After 16 MB of unrequested offers, a slow source can claim 2 to 3 MiB, which take about 5 minutes at 10 kB/s.
Unrequested records still take a round trip per 2 MiB, or 50 s per GB at 100 ms (all arithmetic).
