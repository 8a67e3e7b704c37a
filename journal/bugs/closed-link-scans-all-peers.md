# A closed TCP link cost a scan of all known peers

**Found by** [the second run of 40,000 peers](../second-run-of-40000-peers.md#a-ring-that-did-not-form), on real processes at 46167322. 69876ded has the same scan.

**Symptom.** At 105 joins per second through the founder's ticket, joins stopped after about 11,000. The founder used one core fully, had 560 MB, read no datagram, and did not answer its API. The other machines were idle.

**Cause.** 85% of the founder's samples were in the router, called when a TCP link closes. `handle_link_closed` walks up to 16,384 peers in a linked list to find the routes over that link.
A joiner whose datagram gets no answer repeats it over TCP. So once the founder was behind, thousands of joiners opened links, each link evicted another, and each eviction cost a scan. The links' tasks starved the one that reads the socket.
Neither the age limit nor the busy reply can act before a datagram is read. The local join storms have 300 peers, for which the scan is free.

The founder first fell behind for another reason, which is **open**: its slice stayed long. It had run 28,000 rounds in 160 s, and had 532 kB of voter histories.
That did not repeat. Its slice was under 1% of the ring 16 s after the first of 2,000 simulated joins at 125 per second, and shrank steadily under 900 real joins at 15 per second.
By reading, a public peer with a long slice was every joiner's preferred source. Catch-up now dials a holder last whose target range lies elsewhere. No test shows that.

**Fix.** A link records whether it has carried another peer's packets than those of its own. Only then are all peers scanned, which leaves the few links to forwarders.

**Test.** The fix has not run among thousands of joiners. No test fails without the fix, which changes only a cost. The existing tests of TCP fallback and forwarding cover the routes that must be forgotten.
