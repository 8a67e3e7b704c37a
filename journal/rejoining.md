# Returning after a week, a month and a year

## Problem

At f7c349f a peer stored 64 neighbors, 24 distant peers, 8 peers that had accepted a dial, and its ticket. Only a public peer can be
contacted after a long absence, and a fifth are public. A ticket listed 8 random neighbors with all their addresses: 1,700 characters with a relay.

## The churn model

The requirements give two numbers: 20% of the online peers leave each hour, and 20% of the neighbors remain after a week. No exponential session
satisfies both. A Lomax distribution does, and they fix both of its parameters: the share that stays for t more hours is (1 + t / 1.75)^-0.35,
which is 12% after a month and 5% after a year. The rest is assumed, on the pessimistic side: a peer that leaves never returns, 90% of the public peers
lose their address every 30 days on average, and the network is 2 years old. `lumen-sim scale rejoin` runs the real routing table and contact list in it.

| Probability that no contact answers, 40,000 peers (model, 50 networks) | Week | Month | Year |
|---|---|---|---|
| The file of f7c349f | 1.1% | 21% | 82% |
| 64 public peers per doubling of the distance, taken from the routing table | 5e-87 | 3e-21 | 3.1% |
| The same, and each `Sample` adds the responder's 8 best stored contacts (chosen) | 1e-120 | 2e-35 | 0.012% |

The wrong guess was that 420 public contacts suffice. After a year only static addresses with a long session matter, about 1 peer in 1,000,
and the routing table's uptime bonus ends at a day. Raising that bound was not built: all tables would choose the same few peers for look-ups. Sharing the
stored lists finds them without sending them traffic. The price is that the first batches of many returning peers overlap in those peers.

With 2,000 peers the year fails in 28% of the model's networks, and with 200 peers in about 89%, because hardly any such peer exists. No list helps there.

Uptime is an unsigned field of an entry. In the signed record it would need a common clock at the start of a process, and a signature does not make it true.

## Round trips

Before, a peer pinged its seeds, asked one that answered, and followed referrals; it dialed its 26 nearest former neighbors at once, which after a week
are gone or moved. Now the first request is `Nearest`, so the first round trip already names online public peers next to the own position. They are dialed while the
view is fetched. A missing edge of the view is fetched from a peer halfway to it, whose reply is small. These changes were made together and not measured apart.

Simulated home network of 500 peers, 80 ms, 100 returns at new addresses, one run each (`lumen-sim scale returns`). The tables of the other peers are new, so they
have no stale routes, which flatters the tail.

With 1 in 5, 8 and 20 of the public peers left, the neighborhood is known after 3 round trips in the median. The maximum until 3 holders are connected is
0.40, 0.48 and 1.48 s with UDP, and 0.63, 0.63 and 0.79 s without. The 1.48 s is one return, whose first batch probably had no survivor; an earlier build gave 0.48 s.

## Tickets

300 characters hold 3 contacts in base32 and 4 in base58 (arithmetic). base64url also holds 4, and chat programs interpret its underscores. Contacts
without IDs would take 7 bytes instead of 42, but need a new kind of handshake, so they were not built. A binary relay key would not add a contact.
In the model a week-old ticket fails in 0.06% of the cases, or 1.6% if it has a relay that is gone. The old one failed in 80% without a relay.
In a network whose peers all have equal uptimes, 4 contacts are worse than 8.

## Restart after announced departures

The contacts file still expected machines that had announced their departure, so a crashed peer counted them as lost. Writing the file after removals fixes the
reported case, but not departures during the downtime. So `Found` also lists the departures of the last 10 minutes, with their ages, which keeps them from
living forever as they pass from peer to peer. Signed tombstones would be 15 times larger, and prove no more: a responder can already invent a peer on any machine.

## A new public neighbor

In two simulated outages, separate rings formed. By reading, the only public peer that others could contact was new, and one change among many neighbors
did not rewrite the contacts file for 5 minutes. A change of the public neighbors now does so at once.

## A year in a network of 2,000 peers

No rule for the list can repair this. In 200 networks of the model, the stored 147 contacts fail in 32% of the returns, and **all 402 public peers in 21%**.
Buckets of 256 gave 32%, and 32 shared contacts per sample 31%, so neither was kept. Such a network needs one host that keeps its address, such as a relay.
