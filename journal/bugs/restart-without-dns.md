# A peer that restarted during a DNS failure did not find its relay

**Found by** a tester, a model, as a lead.

**How it showed.** A peer whose relay has a host name stayed disconnected until the name resolved again, although the relay was running.

**Cause.** A relay counts only once it has answered a query, and queries went only to resolved addresses. The stored contacts have the relay's
socket address, as their introducer.

**Fix.** From the second attempt on, a query also goes to the addresses at which contacts advertise the pinned key. The answer proves that key,
so a wrong address does no harm. Storing resolved addresses would have needed a new file format.

**Test.** `peer_finds_a_relay_in_a_stored_address_while_its_name_does_not_resolve` in `lumen-net`.

**Cost** (arithmetic). At most 8 more queries of 69 B per attempt, while a named relay does not answer.
