# Five seeds of a campaign fail

**Found by** the lead, a model, with `lumen-sim run 9100000..9101500` at 0f20243. None is traced, and no fix was tried. Each can be a fault of the peer or of the checker.

| Seed | Violation | At 27ad203 |
|---|---|---|
| 9101033 | After a staggered outage of 10 days, records without a reachable copy are `not_found`, although reachable holders have evidence. | Passes |
| 9101068, 9101265 | A miss stays `unavailable` for over 180 s after the lost machines have returned. | Pass |
| 9101172 | After a long partition and the destruction of two machines, a catch-up completes without an obtainable record. | Fails |
| 9101459 | With slow links, a request has no response when the scenario's time ends. | Fails |

Any change of behavior alters a seed's timing, so a pass shows no fix. Replay those three at 0f20243.

**Tests.** The last two seeds had expected failures. The other three had none.

**Closed: the code is gone.** At 0f20243, the crate `lumen-completeness` decided between `not_found` and `unavailable`. Voter quorums replaced it, and f5150baf deleted it. The checker judges both symptoms in every seed.
The first three seeds pass in 0.4.0, and the other two are regression seeds.
