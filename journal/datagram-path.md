# The cost of a datagram

With hundreds of peers per core, a datagram cost 125 µs against a floor of 11, and no function had over 4% of the samples. Even `pow` had 0.6%: every wake-up starts with cold caches, so time follows the code and memory that are touched.

## Method

All figures are from real processes: one ring of 180 or 200 peers on one core, in which the compared builds alternate. Each is the ratio of the mean CPU times of the peers behind firewalls, over 30 s.
The standard error of a ratio is 2 to 3% when idle, and 4 to 6% under the design's load, which was measured twice. Compilers ran on other cores. The builds had no link-time optimization. Each row is relative to its own baseline.

| Change | Idle | Under load | Kept |
|---|--:|--:|---|
| One thread for the tasks of a peer with one core, and an own pool for jobs | 0.96 | 0.92; 0.92 | The pool |
| Fewer system calls, timers and allocations per datagram | 0.90 | 0.96; 0.95 | Yes |
| Own encoder and decoder, first ring | 0.99 | 1.01; 0.88 | No |
| The same, after other work had halved the idle cost | 1.00 | 0.93; 0.98 | |
| No wake-up for a sent datagram or a past timeout | 0.99 | 1.00; 1.07 | Yes |
| Huge pages for the code | 1.03 | 1.05; 1.13 | No |
| Huge pages for the heap, which take 4 MB more | 0.97 | 0.95; 1.01 | No |
| A fixed load address | 0.98 | 0.99; 1.02 | No |
| Those three, without address randomization | 0.90 | 0.91; 0.93 | No |

The last four rows tested the guess that misses of the TLB dominate. They do not.

## What changed

- **The runtime.** Tokio's multi-threaded scheduler writes to an eventfd for each timer that precedes its next wake-up, which is every retransmission timer. The single-threaded one does not, but it [ended a peer](bugs/one-core-peer-panics-in-an-import.md) and is undone.
- **Jobs.** Tokio's blocking pool wakes a thread while it holds that thread's lock, and uses idle threads in turn. `ThreadPool` unlocks first and takes the most recent thread, so it can keep that one for a minute instead of starting a new one.
- **The socket.** `recvmmsg` gets two buffers, and an unused one shows that the socket is empty, which saves the call that returned `EAGAIN`. The socket is registered for writing only while it is full. Before, `strace` showed an empty return of `epoll_wait` after sends. On loopback that gain is under the noise.
- **Timers.** The router's timer also follows a deadline that has moved back. The other periodic timers are on the shared ticks, so a pause is now recognized from 3 s instead of 2 s. On Linux, one read of a netlink socket replaces the listing of all interfaces every 2 s; the ring binds fixed addresses, so the table omits that gain.
- **Exchanges.** A request has an entry in a map instead of a channel with 32 slots. A message of one fragment is not reassembled, and a handler gets its frame without reading it byte by byte.
- **The encoding.** Postbag makes several calls per byte, one more per level of nesting, and two allocations per struct. A flat implementation of its format took encoding and decoding from 7.8% of the samples under load to 3.9%.
  It was 462a6604, and is reverted: 490 lines that parse other peers' bytes would replace a library, for a gain within the noise of the table above.

## What remains

Under load, by inclusive samples: `sendmsg` with the delivery on loopback takes 7%, waiting and waking 9%, the router's handling of arrivals 8%, and job threads 10%.
Running handlers inline was not built: the two channels and the spawn in front of a handler take about 3% together. The queue of datagrams is also the only measure of a backlog on systems without receive timestamps.
Exchanges have no acknowledgements that could be omitted. The rest is the number of wake-ups and packets, and the handlers' own work.
