# One distant peer left a wrong reachability behind

**Found by** the tester of the reachability fixes, a model, on real processes. [Proof from outside](site-firewall-counts-as-public.md) and [the fallback per destination](site-udp-hides-blocked-udp.md) caused it.

**Symptom.** In a ring within one /16, a member from outside had a faulty firewall of its own, and left. The only public server stayed `unreachable` until its restart, or every peer stayed `tcp_only`.

**Cause.** A verdict at a distance outlived its only witness, and only another witness that far could lift it. The server also refused the nearby clients that did reach it.

**Fix.** A peer that is not public and has no introducer returns to nearer observers once the distant ones are silent. Without the second condition, workstations behind a firewall became public again whenever an outside observer was idle. A site counts as blocked only while TCP arrives from outside within 30 s.
A peer that may be its clients' only choice accepts them, as crowded.

**Cost.** A workstation without an introducer takes itself for public again while no outside peer answers. One witness still decides while it is a member.

**Test.** `test_firewall_of_a_former_distant_peer_leaves_no_mark`.
