# A suspended holder with a download limit delayed writes

**Found by** the third network tester, a model, with real processes.

**Symptom.** With three holders under `--download-limit 200kB` and one suspended, a write of 30 kB takes 12 s instead of at most 1.5 s. Without a fault, 45 s of bulk writes save 3,500 to 4,000 records instead of 5,500.

**Cause.** Since 0b407b3, `send_sequentially` gives each limited holder that the quorum needs one copy in turn, without a hedge.

**Fix.** After 1.5 s the author pings the holder, and skips it once if no answer arrives within 4 s. A shorter timeout would also abandon a holder that is only limited.
An attempt that follows a timeout sends no ping, because the own uplink may be the slow link.

**Test.** `suspended_holder_is_skipped_if_the_quorum_needs_a_limited_holder`, which measured 13 s before. On real processes, 1 of 6 suspensions cost 13 s before, and the slowest write in 14 took 6.6 s after.

**Cost.** One ping per late request. Such a write still takes about 6 s, and the lower bulk rate stays.
