# Packets without the secret used up the download limit

**Found by** the network tester, a model, on real processes.

**Symptom.** Beside 150 kB/s of random datagrams, a joiner with `--download-limit 100kB` lacked 1,229 of 4,000 records after 10 minutes.

**Cause.** The limiter reads the transport's counter, which counted packets before their authentication.

**Fix.** The counter has only the packets that the router accepts.

**Cost.** `bytes_received` omits foreign packets, replays and the headers of fragments.

**Test.** `test_foreign_datagrams_do_not_use_the_download_limit`.
