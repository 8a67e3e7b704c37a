# Outdated stores in a recovery

## Problem

Recovery counted every store that had a holder set, whatever its age. That was found by reading; no seed had failed on it, and the
scenario's old images are at most 90 s old. Three directed simulations in `outdated_stores.rs` each gave a false `not_found` at 658a032:

| Case | Cause |
|---|---|
| All 5 holders stop. Two return from images that are 30 minutes old, with a third that had missed the last write. | 3 of 5 were a majority. |
| A range moves to other peers, which then stop. One former holder returns from an old image. | The other members of its old set had released the range and so did not count. The one store was the whole quorum. |
| The same, but it returns after the range has become complete without history. | It caught up, kept its holder set, and gave all others the authority to confirm absence. |

## Options

| Option | Verdict |
|---|---|
| Count a member that released the range as missing | Not built. Many slices shrink after a heal, so a restart just then would have no majority. It misses the first case. |
| After a release, require 3 intact stores, as 4 took the range over | Not built. A release looks like a crash before the first holder set was stored. It misses the first case too. |
| Never confirm absence after the 24 hours | Not built. A small network that loses half of its machines in an outage would never finish an export again. It misses the first two cases. |
| Date each store, and compare that with what the others have seen (476782c) | Chosen. All three give `unavailable`, and the right answers once the holders return. |

A holder set already had a time, but only that of its last change. It is now renewed every 5 minutes, which is the evidence in the first case.
In the other two, no reachable store has a newer set, so peers also store when they last saw a complete holder of each address in their view.
That is a new state file; existing formats are unchanged. The two parts were not measured separately.

The margin of 15 minutes is the sum of the renewal interval, the 2 minutes for which a departed holder stays in a set, and 8 minutes
between two network times. A store that wrongly looks outdated only loses its vote, which makes misses `unavailable`.

## Cost

By arithmetic, an idle peer writes 2 state files every 5 minutes instead of 1 every 10. Seeds `6100000..6100100` pass, and a majority still
recovers within 3 minutes after an outage of 48 hours.

## Stores without contacts

A peer without a contacts file claimed the whole ring at once. Two directed simulations failed at 7c002f4:

| Case | Result |
|---|---|
| A founder returns from an image taken before its first neighbor. | Its holder set named only itself, so it became complete and redated its store. Two `partial` peers with current stores caught up from it, and gave `not_found` for a record that was 13 minutes old. |
| A member is restored without `contacts.state`. | It formed a second ring with its invitees, which saved a write. |

| Option | Verdict |
|---|---|
| The first neighbor of a restarted founder starts an epoch | Not built. The first invitee of a real founder would find no complete source, and a round can arrive before the neighbor's record. |
| A catch-up rejects an outdated source | Not built. The founder would still advertise `complete`, which stops the others' recovery, and would still confirm absence. |
| The founder keeps its date, and asks its first requester for its history | Chosen. It fixes the first case, and costs the first invitee one exchange. |
| A missing file counts as lost if the slice state names another holder | Built, and the second test still failed. Its member stops just after joining, probably before it stores a holder set. |
| A missing file counts as lost unless the slice state names only the peer itself | Chosen. It fixes the second case. A founder that loses its holder set before its first neighbor now needs `--new-network`. |

## Not solved

- A catch-up trusts every complete source. An old image that becomes complete before any evidence reaches it, such as a founder's image
  with a new invitee, completes newer `partial` stores. [Store lineage](store-lineage.md) has the reproduction and a design.
- An image under 15 minutes old counts, and so does one that no reachable holder can date. Each record that it lacks is then only on
  unreachable machines, which is the exception of P3.
- A peer outside a range cannot see that its complete holders lack the history, so its observations advance. If it later takes part in a recovery there, the
  true history looks outdated and is discarded. Misses then stay `unavailable`; the records are kept. This is by reading.
