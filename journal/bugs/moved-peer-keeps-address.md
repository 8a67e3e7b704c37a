# A public peer kept advertising its former IP address

**Found by** the second transport tester, a model, with real processes. Release 0.2.0 has it too.

**How it showed.** One of two public peers got a new IP address and never advertised it, so its clients could not follow.

**Cause.** A new address needed two observers, or one that had also given the previous report. Only the other public peer could still answer.

**Fix.** One observer suffices once the current IP address has been contradicted for 10 s and no report has confirmed it. Accepting its second
report at once would let the address flap behind a NAT that has several IP addresses.

**Test.** `new_ip_address_is_learned_from_a_single_remaining_observer` in `lumen-net`.

**Cost.** No added packets. In this case the new address is advertised 10 s after its first report (arithmetic).
