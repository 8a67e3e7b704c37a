# A ticket from a substitute port stopped working

**Found by** the second transport tester, a model, with real processes. It was a regression of [keeping the listen port](busy-port-replaces-listen-port.md).

**How it showed.** A founder issued a ticket while its remembered port was busy. After a restart with that port free, nobody could join with the ticket.

**Cause.** The peer returned to its remembered port, and the ticket named only the substitute.

**Fix.** Such a ticket names both ports. Staying on the substitute would break the earlier tickets and any forwarded port.

**Test.** `test_ticket_of_a_substitute_port_works_after_the_listen_port_is_free` in `known_issues/test_reachability.py`.

**Cost** (arithmetic). 8 B per IPv4 address, which can displace a further contact. A ticket with two relays may lack room for the second port, and then depends on them.
