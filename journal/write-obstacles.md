# Full holders, stalled disks and stalled clients

Each of these made a user wait, or wasted traffic, while the status listed no problem. Figures are from real processes on loopback, with
debug builds on a heavily loaded machine, one run each unless stated.

## Full holders

8 holders with quotas of 5 MB, and an author of 250 records of 60 kB. A refusal looked like any other silence, so each retry sent every body.

| Option | Verdict |
|---|---|
| A typed refusal before the body, cached by the sender | Not built. Coordinators and delegates would have to relay it, and each expiry of the cache sends a body again. |
| Ask for room before each retry | Not built. One more message, and nothing for first attempts and pushes. |
| `is_full` in the peer record | Chosen. Every sender has the record already, and its change wakes the retry loop. |

| Step | Sent by all peers in 120 s, from 90 s after the writes |
|---|---|
| Before | 2,340 MB |
| With `is_full` | 9.7 and 12.1 MB; in a further run, one burst at 140 s, when the author's recheck was due |
| With the repair queue in place of the recheck | 1.2 MB |

That window hid a second fault. While handoff freed room for a few records at a time, each change of the flag drew the whole outbox,
because only slow failures halved the retry budget. Now any attempt that saves fewer than half of its records does: the author sent 77 and
96 MB in the first two minutes, instead of 224 and 239 MB. That includes the sync rounds that it served, and 80 to 106 writes stayed pending.

An append is all or nothing, so a holder now stores the part that fits first. Otherwise one with room for 400 kB would refuse a 512 kB
request forever and never count as full. A holder that is full cannot acknowledge even a record that it has; the write waits for room.

"Records cannot be stored" ended only with the next stored record. It now ends when room is free. The first version also ended the
compaction of a nearly full store at that moment, and three tests found too little space afterward.

## A stalled disk

With a frozen file system, 0 of 40 writes with a timeout of 2 s were answered in 60 s, and each blocked a disk thread, until reads had none.

- A probe job would cost every idle peer a thread wake-up, and timing the file system's calls needs a clock in the store, which the
  simulator cannot drive. So the peer watches the writes in progress: none has ended for 5 s.
- Failing a write at its timeout whenever its fsync is late would break `timeout_ms=0` on a healthy disk. It fails only once the disk
  counts as stalled, so the first writes of a stall take 5 s.
- The log was on the same disk, where the warning itself would have blocked a task. A thread now writes it.
- A write that has timed out can still be stored later, so its write session stays locked until then. Otherwise a resumed import could
  publish the row twice.

Now 39 of 40 are answered, the last having been sent 1.5 s before the count, and the read succeeds.

## Stalled HTTP clients

A timeout alone bounds no memory, and a budget alone lets stalled clients block all others. So a body that needs memory evicts the oldest
connection that has moved less than 64 KiB in 2 s. Eviction by age would make five slow uploads evict each other forever.
150 s after 100 clients stopped reading, the peer had 35 MiB, from 14 at the start.

The first test used large records. Their pages fit the kernel's 4 MiB send buffer, so nothing stalled in the process.

## Settings across restarts

A limit that is omitted could be refused, logged and raised, or kept. Refusing stops a service, and a log line is rarely read, so it is
kept, like the listen address. After `leave`, `run` exits with 0, because both service managers restart only a failure. A ticket does not
count as a request to rejoin, since a service may have one in its configuration.
