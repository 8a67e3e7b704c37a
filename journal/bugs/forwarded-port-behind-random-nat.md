# A forwarded port was never tested behind a router that picks random ports

**Found by** the network tester, a model, with real processes in network namespaces.

**How it showed.** The server reported `behind_nat`. After the founder's shutdown, every write stayed pending.

**Cause.** A dial-back went to the source of its request, which had a random port.

**Fix.** The request names the port, and alternates between the listen port and the observed one. Once a dial-back has reached the listen port, reports of other ports at that IP address confirm it.

**Tests.** `forwarded_port_is_advertised_although_outgoing_flows_get_other_ports` in `lumen-net`, and `test_forwarded_port_is_used_behind_a_nat_with_random_ports`.

**Cost** (arithmetic). 5 B per request. A forward from another port than the listen port is tested by one of the 3 requests of a check.
