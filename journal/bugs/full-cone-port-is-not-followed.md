# A full-cone NAT's new outside port was never adopted

**Found by** the tester of the reachability fixes, a model, on real processes. The support for forwarded ports behind random NATs caused it.

**Symptom.** A NAT that had kept the listen port mapped it to another one. The peer went on advertising the first, and a ring that depended on it fell apart.

**Cause.** Every report with the same IP address was taken for an outgoing flow beside a forwarded listen port.

**Fix.** That holds only once a dial-back has arrived at the listen port while the observers reported another. It costs a forwarded server one more check if its first observer had contacted it.

**An older cause** still failed 1 of 4 runs after that. A new port needed the reports of two observers in a row, because a symmetric NAT shows each another one, but the same observer can be asked every time.
A peer that has passed the check is behind no such NAT, so two reports of one observer now suffice for it. Only the tester's script shows that part: the test below passed without it, also with one server.

**Test.** `test_peer_behind_a_full_cone_nat_follows_its_new_outside_port`.

**Open.** The only public peer behind such a NAT needed 33 s instead of 1 s to be public after a restart, because its one undelegated dial-back tests the listen port.
