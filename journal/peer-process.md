# The peer as a process: threads, discovery by commands, and the HTTP server

All figures are from real processes of a release build on a 32-core machine that other jobs kept at a
load average of 90 or more, so times and CPU shares are upper bounds. Each is a single run.

## Threads

A catch-up should verify on every core, but an idle peer may use 16 MiB and 1,000 peers share one machine.

| Option | Result |
|---|---|
| Default tokio runtime and a rayon pool | Not built. By arithmetic 64 threads per peer on 32 cores, 64,000 for 1,000 peers. |
| A rayon pool started on first use | Not built. Verifying one record would start all 32 threads, and rayon never ends them. |
| At most 4 task threads; compute jobs on a second tokio blocking pool, capped at the core count | Chosen. Threads start on demand and end when idle. |

With 160 empty peers and the allocator's defaults, a peer had a median of 20 threads just after joining and
9 half a minute later. Anonymous memory was 11.2 MiB at the median, 15.7 MiB at p90 and 21.0 MiB at most.
CPU was 0.55% of a core about 40 s after joining.

The guess that per-thread malloc arenas explain the idle memory was wrong: `MALLOC_ARENA_MAX=1` gave
10.2, 14.5 and 19.8 MiB.

Four of the 9 threads were job threads. The pool wakes idle threads in turn, so by arithmetic one
maintenance job every 2 s keeps 4 alive under tokio's 10 s timeout. The timeout for disk threads is now 3 s.

## Starting many peers

`cluster up --peers 160` took 11.7 s and 64 CPU-seconds, 0.4 s per join. The profile is flat: kernel 27%,
QUIC 21%, libc 10%, curve arithmetic 7%, membership code 2%.

A first attempt with 1,000 peers, at lowered priority on the loaded machine, was interrupted unfinished
after 200 s and 1,200 CPU-seconds. Killing and awaiting its peers one by one took another 30 s. A cluster
now signals all peers before it waits for any, and logs its progress.

## Finding the running peer

A PID or port in a file outlives its process. Comparing process start times needs code for each platform,
and probing the directory's lock could make a starting peer fail. Instead the peer locks its `pid` and
`api-address` files before it renames them into place. A file whose lock is free is stale.

## Refusing a request body

The server refuses an oversized or excess body from its declared length, without reading it. Closing the
socket at that point would reset a client that is still sending, so the server discards the rest first.

With 100 concurrent 2 MB batches at a load average of 700, a client once got a closed connection instead of
429. There were two candidate causes: the 5 s limit on discarding, and reuse of a connection that the server was
closing without having said so. Both were changed, to 30 s and `Connection: close`; which one it was is not known.

## The client

`reqwest` was the first choice. iroh enables its `rustls-no-provider` feature, and by its source a client
then panics unless a TLS provider is installed, even for plain HTTP. hyper's pooled client has
neither TLS nor proxy support, which is what a loopback client needs.
