# Review of the store and the peer

A model that had written none of the code read `lumen-store` and, in `lumen-peer`, slices, writes, reads, replication and network
time. It looked for lost records, wrong acknowledgements, wrong answers, states that never end, panics and unbounded growth. It
found no way to lose a saved record or to acknowledge wrongly. Figures are from simulation unless stated otherwise.

## Fixed

The first seven tests failed before their fixes; they are in `lumen-sim/tests/simulation/{lifecycle,withdrawal}.rs`. The last fault was
found by reading, and its test is in `tests/store/damage.rs`.

| Fault | Cause | Fix |
|---|---|---|
| For up to 10 s after a suspend of 8 hours, a payload was signed with a timestamp 8 hours old, and a current record was refused as future | Network time ignores a clock jump until a response or a timeout explains it | Client writes wait for that |
| An author stayed at its quota although it held replicas that it could release | Reach charged an own record 98 B of overhead, and the store up to 428 B | Reach uses the store's figure |
| A crash in a founder's first start left the network `partial` | The network file, which ends the founding, was written before the slice | It is written last |
| A range that had lost its holders stayed `partial` forever on peers that restart daily | The 24-hour timer restarted with each process and epoch | Online time per address is persisted |
| A peer restarted after `lumen leave` had an empty slice and regrew from one address | Growth at a restart is limited to twice the previous length | Length 0 counts as joining |
| A saved write was reported as unknown once the author's copy was damaged | The query required the record, though the receipt survives | The receipt suffices |
| Short runs never scrubbed the end of the log | Each process started at the first file | The file number is persisted |
| One bad sector lost a key | Both copies shared a sector, and one read covered both | Separate pages and reads |

The scrub does not persist its offset. In a truncated and regrown log, an old offset can lie inside a frame, and the scrub would
discard that valid record.

## The slow demo

One `lumen demo` run in 40 took 65 s instead of 5. The guess was a 60 s timeout in catch-up. No log was kept, but the demo killed 3
peers at replication 5, which can leave an address with 2 holders. A write there waits for failure detection and the 30 s before slices
grow. With 32 peers and 3 holders of the least covered address killed, a save took 52 s where there had been 5 holders, and about 1 s
where there had been 6. At replication 7, which the demo used for a time, it took at most 0.5 s in 3 seeds.

The demo is back at 5. With all but 2 holders killed, a save took 23.6 s once growth below 4 machines had no grace period: slices grew
after 16 s, when the suspicions expired. Growing on suspicion (59584d9) gave 12.1 to 12.3 s in 4 seeds, and later changes to writes and
membership 8.1 s in the first 2 of them. Most of the rest is failure detection.

## Preemption on a full downlink

The founder's extra disk job shifted the timing, and `large_difference_fills_the_downlink` took 5.7 s against its limit of 5.5. The
trace showed 6 healthy work units preempted together near the end, while at least 8 sources shared the downlink. The stall threshold
is now multiplied while that many are active. Over 16 seeds:

| Factor | Median | Maximum | Seeds at or over 5.5 s | Most bytes received |
|---|---|---|---|---|
| 1 | 5.2 s | 6.0 s | 2 | 63.8 MB |
| 2 | 5.2 s | 5.5 s | 2 | 59.7 MB |
| 4 (chosen) | 5.1 s | 5.3 s | 0 | 58.7 MB |

## Catch-up under a download limit

A round counted the wait in its own limiter as a stall of the source. For 6.7 MB from 11 sources at 200 kB/s, a peer needed 118 s and
received 22 MB. With catch-up aware of throttling (8eee793), it needs 39 s and 6.9 MB. At 20 kB/s the simulated peer still stores
nothing in 1,500 s, probably because simulated stream windows do not shrink under a limit. Real processes at that limit fetched 2.0 MB
from 11 sources with 2.5 MB received and no failed round (one run).

## Not changed

These were judged by reading only.

- **`not_found` just after a small group's partition heals.** The larger side lost too few machines to suspect a partition, and
  cannot know of the heal before the rings merge. The window then lasts until handoff or the author's recheck delivers the record.
  Handoff treated one holder range after another. It now works on 8 arcs of the ring at once (gain not measured); for many
  scattered records in a large ring, the window can still exceed 2 minutes.
- **A physically full disk could not delete.** That was [fixed later](full-disk.md).
- **A peer whose disk fills stays `complete`.** It acknowledges no new record, and its rounds fail, so it stops confirming absence
  within 5 minutes. Returning to `syncing` would leave a range of full holders without any source.
- **Recheck renewal has no cap.** It lists 16 B per own record of the last day, half of what their receipts already occupy.
- **A dialer sends its request before the responder proves the secret.** iroh's TLS verifier accepts only the dialed key, and only
  tickets and authenticated peers name keys. Whoever names one can already read every record.

## Library assumptions checked against the source

- ed25519-zebra multiplies by the cofactor in both batch and single verification.
- zstd's bulk decompression refuses frames that declare more than the given capacity.
- noq keeps a reference to a write above 1,452 B and copies a shorter one, and `finish` succeeds repeatedly on a stopped stream. The send budget relies on both.
- iroh's close must not be canceled: dropping the endpoint then logs an error and skips its clean-up. A task now finishes the close. After an
  unanswered dial, the port is free after 1.36 s either way (real sockets).

## Caveats that hid a fault

A later pass over the warnings and limits in the manual found three more.

| Statement | Fault | Fix |
|---|---|---|
| `lumen run --join TICKET` | Every user of the machine could read the network secret in the process list. | b13b76e: the process replaces itself, with the ticket in a variable. It is visible only during start-up. |
| After `lumen leave`, the directory can be deleted | An author without replicas left at once, even with the last copies of its saved records. | 960ea37: it waits until 4 other machines hold its slice. |
| Each new stream first receives one window at full speed | Windows and streams both grew with the download limit. Real processes were 1.52 s of allowance ahead at 1.2 MB/s, and 0.64 s at 500 kB/s. | 525b96b: smaller windows, 0.55 and 0.52 s (one run each). |

## Second review

Another model read the code that was added after f8203e3, with `lumen-core` (without its SIMD code), `lumen-sync`, `lumen-store` and
most of `lumen-peer`. It found no way to lose a saved record, no panic on outside input and no unused dependency.

| Fault | Cause | Fix |
|---|---|---|
| With 12 peers split in half, a listing on one side lacked all 20 records that the other had saved 11 minutes earlier, and named no uncovered range. An export would exit with 0, and the ring-wide check of an import would miss published rows. | Reads gained the rule that any holder's suspicion of a partition forbids `not_found`. Listings had their own conditions, without it. | b0f3e70: every scan response carries the suspicion and any announcement. As for reads, a mass failure now makes exports incomplete for up to an hour. |
| After a failed look-up, a complete own store made a step of a listing exact (by reading; no test) | No holder was asked, so none was silent | The range is uncovered |
| A probe of unequal sets ran the first step of discovery on both sides, and discarded it | Only the stream's frame knew that the round was a probe | 3a56347: the round ends with the digests |

Both sides of one probe, in one process, in the test profile (3 runs each):

| Records of the initiator and the responder | Before | After |
|---|---|---|
| 0 and 1,000,000 | 27 to 46 ms, and a list of 32 MB | At most 0.1 ms |
| 500,000 and 1,000,000 | 149 to 150 ms, and a response of 4,302 B | At most 0.1 ms, and 4 B |
| 1,000,000 and 999,999 | 8 ms, and 79 B | At most 0.1 ms, and 4 B |

The store's parallel indexing was the main suspect, because the simulator has one thread. Reading found no race. A new test with
threads that append, delete, compact and write snapshots passed 150 of 150 runs.

The reader also missed a fault in code that it had read: a cross-check counted as finished when it reached its limit of 4 listings
of holders. Seed 5000163 found that.

cd9c3d0 removed a second definition of an ID's sort key and of the timestamp's offset, a wrapper type and an impossible error. The
histories of 4 seeds were identical before and after.

These were judged by reading, and not changed:

- **A cross-check round with a far emptier holder** lists and hashes every record that the holder lacks, only to leave them out of
  the digest. Such rounds are canceled if at most 2 holders are in that state.
- **`fallocate` on macOS.** rustix requests the whole new length beyond the end of the file, so growing the reserve can need about
  twice its size in free space.

The library assumptions above still hold for ed25519-zebra 5.0.1 and zstd 0.14.6. The batch equation is now the project's own. Like
ed25519-zebra's single verification, it requires a canonical `s`, accepts any encoding of a point and multiplies by the cofactor.
