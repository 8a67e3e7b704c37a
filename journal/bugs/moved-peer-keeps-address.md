# A public peer kept advertising its former IP address

**Found by** the second transport tester, a model, with real processes. Release 0.2.0 has it too.

**How it showed.** One of two public peers got a new IP address and never advertised it, so its clients could not follow.

**Cause.** A new address needed two observers, or one that had also given the previous report. Only the other public peer could still answer.

**Fix.** One observer suffices once the current IP address has been contradicted for 10 s and no report has confirmed it. Accepting its second
report at once would let the address flap behind a NAT that has several IP addresses.

**Test.** `new_ip_address_is_learned_from_a_single_remaining_observer` in `lumen-net`.

**Cost.** No added packets. In this case the new address is advertised 10 s after its first report (arithmetic).

**A response postponed the report.** A datagram of an introducer replaces a keep-alive, whose pong would have reported the new address. So `peer_that_wakes_on_another_network_is_known_within_two_seconds` missed its 2 s on 3 of 16 seeds.
An introducer pings with its datagram only if it has not validated the source, so that ping now causes a request for a report. The test is `response_of_an_introducer_does_not_postpone_the_report_of_a_new_address`. It costs two packets per change.
The first test still misses its 2 s on 2 of 16 seeds, as it did before the changes to the reachability check. Those are not traced.
