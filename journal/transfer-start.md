# The start of a transfer

## Problem

`ordinary_week` is 1.3 MB from about 10 sources. After the dials begin, that needs 0.34 s by arithmetic: a forwarded handshake, a direct request, and the downlink.
It took 0.57 s. The figures are from [the scratch program](tcp-links.md#method), with 3 to 5 runs each.

## Changes

| Change | Port-restricted | Symmetric | No UDP |
|---|---|---|---|
| Before | 0.57 to 0.59 s | 0.55 | 0.58 to 0.69 |
| The first 4 kB of a dial need no validated link | 0.37 to 0.38 | | |
| Also an initial window of 128 packets instead of 64 | 0.34 | 0.45 | 0.56 to 0.58 |

**The validation.** After hole punching, the dialer learns the direct route from a ping, and has validated it 40 ms after the handshake's answer. Until then it may send 3 times
that ping. So its last handshake packet, of 1,200 B, waited. In the traces, about half of those sources started a further 170 ms late; by reading, a small packet with the request had overtaken the large one and was discarded.
A packet to an advertised address needs no validation elsewhere either, and an exchange sends up to 9 kB there.

**The window.** It is now paced at 3 windows per round trip at most, because noq's BBR sends its first window as one burst. The price is in [transport.md](transport.md): at 2 Mbit/s, the first
megabyte cost 1.55 to 1.81 bytes per byte with 128 packets, against 1.29 to 1.40. In a download of 58 MB it gained 0.03 to 0.08 s, and about 700 packets were dropped at the downlink.

**Acknowledgements, withdrawn.** One for 8 packets instead of 2 cut the link's bytes by 1.1% and its packets from 76,000 to 58,000, at equal times. But 2 of 66 process tests
then crashed: noq 1.7 writes `ACK_FREQUENCY` without checking the packet's free space, and panics. With segmentation offload, a packet can be as small as the one before it: 30 B in the traces. Clusters of 3 endpoints that dial each other at once showed that within a second,
and never in 885 clusters without the setting. Disabling the offload until the first full packet did not help. By reading, a probe timeout can repeat the frame later, and a remote `min_ack_delay` of over 25 ms causes another panic. The figures here and in [tcp-links.md](tcp-links.md) were measured with the setting.

## Under loss

At 1% loss, the slowest of 10 sources took 0.41 to 0.82 s behind a port-restricted NAT and 0.60 to 1.73 s behind a symmetric one (10 runs each). A lost first flight costs QUIC's timeout of 0.45 s.
A traced run of 1.8 s, at 2% loss, had lost the dialer's last handshake packet: the requests behind it cannot be decrypted, and by reading are repeated only after a second, doubled timeout.

The dialer now sends that packet and the next 7 again if the handshake is not confirmed after 1.25 round trips. In 25 runs each, the four slowest behind a port-restricted NAT fell
from 1.45 to 1.54 s to 0.81 to 1.07 s, and behind a symmetric one from 1.13 to 1.75 s to 1.13 to 1.50 s.
