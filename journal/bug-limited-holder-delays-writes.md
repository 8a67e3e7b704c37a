# A suspended holder with a download limit delays writes (open)

**Found by** the third network tester, a model, with real processes.

**Symptom.** With three holders under `--download-limit 200kB` and one suspended, a write of 30 kB takes 12 s instead of at most 1.5 s. Without a fault, 45 s of bulk writes save 3,500 to 4,000 records instead of 5,500.

**Cause.** Since 0b407b3, `send_sequentially` gives each limited holder that the quorum needs one copy in turn, without a hedge.

**No fix was tried.** That change stays, because over 80% of concurrent writes timed out without it. There is no test yet.
