# A peer that had fallen behind served only expired requests

**Found by** the limits tester, a model, on real processes. With 250 peers on a core, one burst, partition or mass return saturated it for good. Public peers had up to 7 MB in their sockets.

**Cause.** The socket, the queue of datagrams and the queue of tasks were FIFOs with bounds in bytes and entries. They held more work than any timeout. A sender could not tell that from a loss, and retransmitted.

**Fix.** Each datagram has its time of arrival, on Linux from the kernel, and each request has its sender's remaining timeout. An expired request is dropped, and a packet of over 4 s is not even decrypted.
Under a standing delay, requests get `Busy` instead of a handler; replies and notifications are still handled. Handlers get to run after every 8 requests, so the backlog stays where its age is known.
Every packet carries its sender's backlog. Retransmissions take tokens of the retry budget, wait out the own backlog, and do not go to a busy peer. A timeout at such a peer gives `Overloaded`, which is no sign of its failure.

Three other designs were rejected by reasoning:
- A fixed age limit refuses requests after a single stall, when serving them is cheapest. So the delay must have stood for a second.
- Failing a request at its first `Busy` would start every caller's fallback, which is more load. So the requester keeps waiting.
- Canceling a handler at its sender's deadline could interrupt a vote or discard a useful copy. Handlers keep their own timeouts.

**Its own gain** (real processes, one run of the tenfold burst at 250 peers, beside compilers; the core was 83% busy before the burst). At most 5 sockets held over 100 kB in the samples that were read, and 1 admitted write missed its copies instead of 524 and 975.
**It did not end the collapse:** after 180 s, the core was still saturated, and 54% of the writes were saved instead of 7 and 32%. Those earlier runs were on another machine. When all processes of a core wait for it equally, each empties its socket in its turn, and only admitting fewer writes helps.
Together with the admission by reported backlogs and the cheaper peer, the same run was normal 5 s after the burst, with no missed copy; but the core was then only 36% busy before it.

A wrong guess: the backlog margin of retransmissions seemed redundant at once. Without it, and before the admission of writes used the reports, a simulated hundredfold burst saved 295 writes instead of over 600.

**Tests.** `standing_backlog_refuses_requests_and_stops_retransmissions`, `after_a_stall_only_requests_whose_senders_wait_are_served` and `arrival_time_precedes_the_wait_in_the_socket`.

**Cost.** The wire format changes: 1 B per packet, and 1 B more per request. Other systems than Linux give no arrival time, so there the age counts from the read of the socket. Packets over TCP have no age either. A handler that has started is not bounded by its sender's timeout.
