# A ticket from behind NAT had no IPv6 address

**Found by** the network tester, a model, on real processes.

**Symptom.** A host with only IPv6 stayed `not_joined`, although 3 public members had IPv6.

**Cause.** A ticket kept each public contact's measured address, which is IPv4 wherever both exist.

**Fix.** The first public contact with a global IPv6 address keeps it, and comes at least second.

**Cost.** 19 bytes, so such a ticket can have one contact less. Nothing has proved that address to be open.

**Test.** `test_ipv6_only_host_joins_with_a_ticket_from_behind_nat`.
