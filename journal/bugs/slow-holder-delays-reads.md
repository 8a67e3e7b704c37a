# One slow holder delayed reads and exports

**Found by** the second reads tester, a model. It was a regression from [the fix for slow links](reads-on-slow-links.md).

**Symptom.** With `--upload-limit 10kB` on one of 7 holders, reads of 60 kB took up to 50 s, and an export of 24 MB took 102 s.

**Cause.** A response above 1 kB/s was never hedged. Reads also ignored the set of slow holders, so concurrent ones accumulated at the slow one.

**Fix.** After 2 s, a trial request goes to another holder, if an earlier response has shown that the own link carries 100 kB/s and 4 times the current rate.
Reads share the set of slow holders with listings.

My first attempt sent trials without that measurement, one at a time with a backoff. On a simulated link of 10 kB/s, a listing then received 2.7 times its size,
and a read was `unavailable`, probably because the buffered bytes of canceled responses made others look silent.

**Tests.** `listing_overtakes_one_slow_holder` in the simulator fails without the fix. `read_overtakes_one_slow_holder` passes without it too, so only real processes show the effect on reads.

**Result** (real processes). 400 reads take 1.0 to 2.8 s instead of 265 s, and the slowest 2.0 s (6 runs, of which 3 met the slow holder).
The export takes 1.4 to 4.5 s (5 runs). Under download limits of 10 and 50 kB/s, a read of 64 kB receives about 70 kB.

**Cost.** A failed trial transfers one record or page twice.

**Still open.** A peer that has had no fast response of 16 KiB since its start or its last failed trial waits for the slow holder, and only then asks it last.
That took 6.3 s for one read; concurrent reads at that holder share its rate. The same holds on a link below 100 kB/s.
`known_issue_holder_just_above_the_minimum_rate_is_not_hedged` shows it.
One unmeasured trial while the peer receives under 8 kB/s in total failed like my first attempt: a read was `unavailable`, and a listing received 3.1 times its size.
