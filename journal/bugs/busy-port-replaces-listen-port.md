# One start on a busy port replaced the listen port for good

**Found by** the operator tester, a model, with real processes.

**How it showed.** After one start while another program had the port, the founder never used that port again, and its ticket failed. Nothing was logged.

**Cause.** Every start stored the port that it had bound.

**Fix.** A substitute port causes a warning, and goes into its own file. Each start tries the remembered port, then the substitute. Without that file,
a peer whose port is taken for good would change its port with every start.

**Test.** `test_listen_port_is_used_again_after_it_was_busy` in `known_issues/test_reachability.py`.

**Cost** (arithmetic). While the port is taken, each start waits 0.5 s for it.
