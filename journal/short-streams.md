# Rounds with a small difference, without a dial

## Problem

Two simulated seeds of 10,000 (20005015 and 20008785 at 2330413) had a requested round that moved no record and cost 18,925 and 17,011 B, against
P5's 16,000. [The transport's entry](nat-transport.md#open) had guessed at a steady stream of writes that makes both probes differ, and the first plan
here followed that guess. The traces showed something else. Both seeds were under faults, and one side really lacked a record for over 1.5 s. The
round dialed through a forwarder, a handshake flight was retransmitted, and the record arrived from a third peer meanwhile. The sync stream itself carried 484 and 185 B.

So no rule for *when* to dial is enough: any difference can vanish during the dial, and a dial's retransmissions have no bound.

## Options

None but the last was built; the verdicts are by reading and arithmetic.

| Option | Verdict |
|---|---|
| A second probe that leaves out the arrivals since the first | It covers records in flight, but neither seed. |
| A smaller handshake, by removing the padding of Initial packets beneath QUIC | About 1.6 kB per hop instead of 4.8. It needs own packet protection, and [a lost flight is still repeated up to 18 times](round-cost-under-loss.md#a-cheaper-handshake). |
| Running the dialed round on the probe's snapshots, so that it always moves a record | The checker would pass, at the same cost and with a record fetched twice. That is no fix. |
| A stateless round in two exchanges, whose second repeats the first message | The responder's snapshot changes between them, so it would not converge under writes. |
| **A stream in datagrams** | Chosen. Offers, claims, quotas and the final digest stay as they are. |

A short stream has at most 32 segments in each direction, so one bit set acknowledges all of them, and it needs no window or congestion control. Its opener
counts the probe and every packet, and ends the stream at 15,000 B unless the frames themselves are large. The second probe and its pause of 1.5 s are gone.

A first draft ended an overflowing stream with one unacknowledged packet, whose loss would have left the opener waiting for 45 s. The overflow is now a segment.

## Result

- The directed test runs 60 forwarded rounds at 15% loss, whose link stalls for up to 6 s after the probe while the difference arrives from elsewhere. All stay under the
  limit; with the dial put back, one cost 16,420 B. The test's first version had only the loss, and passed with the dial too.
- Gossip takes the same path. With 1,000 simulated peers under load, the handshakes for sync fell from 0.010 to 0.003 per peer and second (one run each, with other changes between them).
- The fuzz target of exchanges, with a seed for short streams, ran 378,000 inputs in 400 s without a finding.

## What remains

A round dials if the counts are over 48 apart, or if its frames overflow. If that whole difference then arrives from elsewhere, the round moves no record
and can exceed 16 kB. Those peers did not agree, but the checker judges a round by the records that it moved. One seed in about 6,000 (34230014 at 17de390) did that with a peer that was catching up.
