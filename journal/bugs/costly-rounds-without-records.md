# Rounds that moved no record cost over 16 kB

**Found by** the [rehearsal](../rehearsal.md#the-violation) and the history tester, a model: single rounds of 22 to 59 kB. Their histories do not say whether the peers agreed.

**Measurement.** 7 real peers, one with a download limit, ran requested rounds between random pairs during and after bursts of 3,000 writes. These moved no record:

| Root digests at the start | Rounds | Costliest |
|---|---|---|
| Equal, under load | 478 | 461 B |
| Equal, afterward | 200 | 382 B |
| Different | 15 | 94,800 B |

In all 13 rounds over 16,000 B, the peers' record counts were 308 to 3,000 apart just before the round. By reading, such a round discovers and offers
the difference, at about 30 B per record, while a push or another round delivers it.

**Verdict.** Those peers did not agree, so P5 does not apply, and nothing was changed. A report shows agreement by `round_trips` of 1, not by its record counts.
The original runs cannot be replayed, so that they had this cause is an inference.
Such rounds now log their first difference. Among 500 and 4,000 real peers under faults, all 56 that did had found one: of 1 to 33,448 records, and of 150 at the median.

**Tests.** `requested_round_stays_under_16_kilobytes_if_its_difference_arrives_from_elsewhere` covers small differences, and the simulator's checker covers agreement.
