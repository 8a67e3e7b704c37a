# Abandoned batches queued work outside every limit

**Found by** the API tester, a model, on real processes. A client sent a batch of 16 MB 40 times, with a timeout of 0.5 s, to a peer with one core. A small batch then took about 40 s on a loaded host.

**Cause.** A disconnect released the permits of a request, but its verification jobs stayed in the queue and ran.

**Fix.** A compute job whose result has no receiver is skipped. That also covers listings and sync. Disk jobs always run.

**Test.** `only_abandoned_compute_jobs_are_skipped`.

**Cost.** None.
