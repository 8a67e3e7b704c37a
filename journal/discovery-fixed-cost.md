# The fixed cost of a round, and consecutive missing records

## Problem

After [filters and gaps](discovery-dense-differences.md), three cases still missed 50x fewer bytes than Negentropy: an empty disk (4.7x),
and 1,000 or 100,000 consecutive old records (6.0x and 1.2x). Negentropy orders records by time, and the comparison lets the side that
has them initiate and push for free, so these are its best cases. Figures are from `comparisons/discovery`, in one process, at 1 million
records and seeds 101 to 108.

## The floor

These figures are arithmetic. An empty side needs one bit to ask for everything. A run of consecutive records is two positions among 1
million, or 40 bits. A check of the result that errs with probability 2^-128 needs 16 B. Peers with their own slices and clocks must also state a range and a time
bound, and the digest needs a salt; with the version, this format spends 25 B on them. Negentropy's figure includes neither a scope nor a check.

| Case | Information | With the check | With the scope too | Negentropy / 50 |
|---|--:|--:|--:|--:|
| empty disk | 1 bit | 16 B | 41 B | 11 B |
| old history, 1,000 | 5 B | 21 B | 46 B | 62 B |
| old history, 100,000 | 5 B | 21 B | 46 B | 107 B |

So no round with that check reaches 50x for an empty disk: the limit is 33x, or 13x with the scope. For old history the floor permits 50x,
but it assumes that one side knows the interval, and that nothing else differs. Neither side knows that at the start.

## Options

Cells are bytes, with the ratio to Negentropy or the mean round trips.

| Case | Before | Shorter handshake | Also a root probe from 256 differences | The probe only above 4,096 and 1/64 |
|---|--:|--:|--:|--:|
| agreement | 81 | 65 | 65 | 65 |
| scatter of 10 | 212 | 180 | 180 | 180 |
| empty disk | 114 (4.7x) | 66 (8.1x) | 66 | 66 |
| old history, 1,000 | 525 (6.0x) | 493 (6.3x) | 141 (22x) | 493 |
| old history, 100,000 | 4,400 (1.2x) | 4,368 (1.2x) | 141 (38x) | 141 (38x) |
| overnight | 1,632 (2.0) | 1,600 (2.0) | 1,021 (**3.0**) | 1,600 (2.0) |
| ordinary week | 44,767 (2.0) | 44,735 (2.0) | 45,201 (**3.0**) | 44,735 (2.0) |
| peak week | 131,164 (3.1) | 131,132 (3.1) | 128,333 (3.0) | 128,333 (3.0) |
| one timestamp, half missing | 601,925 (3.0) | 601,893 (3.0) | 605,254 (**4.0**) | 605,254 (**4.0**) |

**Shorter handshake** (128a9ed, kept). The response omits a range and time bound that restrict nothing (16 B), and then also a digest that
differs (16 B). An empty side omits its digest (16 B). Real clocks differ, so expect the responder to send its bound and digest in about half of the rounds.

**Root probe** (rejected; the last column is 4d4ed4a). The side with more records first sends only the root's time moments, and the other side looks
for a gap before anything is split. From 256 differences, that adds a round trip to the two commonest returns. For dense differences only, it looked
almost free, and cut the CPU time of 100,000 old records from 165 to 30 ms. Real processes did not confirm the saving. These are 3 runs each of
`lumen-bench catch-up --case peak_week --records 400000` on an overloaded machine, one version after the other:

| `--timestamps` | Discovery B per record: without, with | Seconds without | With |
|---|---|---|---|
| `reference` | 0.7, 0.9 | 3.76, 3.80, 4.00 | 3.75, 3.89, 4.01 |
| `old-missing` | 1.2, 1.1 | 4.11, 4.17, 4.28 | 3.89, 4.00, 4.01 |
| `single` | 1.2, 1.3 | 3.59, 3.87, 3.94 | 3.46, 3.61, 3.79 |

The times differ by -7% to +2%, which so few runs under that load cannot tell from noise. The likely reason for the unchanged bytes, not traced, is
that a real peer also lacks a few recent records, which move the moments off the gap.

## Decision

Only the shorter handshake stays. The probe would improve one benchmark row, still miss 50x there, and send more bytes in a real peak week. The 4 kB at
stake precede a transfer of 17 MB.

Omitting the final digest of a side that received nothing would give 50 B for an empty disk (arithmetic). It was not built, because the receiver needs that digest to
know that it is complete.
