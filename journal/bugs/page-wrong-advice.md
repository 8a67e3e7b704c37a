# The page gave advice that did not fit

**Found by** the page tester, a model, with real processes.

**Symptom.** "Start more peers" while paused; "Writes work" beside "Writes stay pending"; "not logged in" after a link was reused in its tab, and in panels after a new login.

**Cause.** Each text ignored the other states.

**Fix.** The advice of Coverage depends on the pause, and `possible_loss` speaks only of its own effect. A used code is ignored, and a new session removes the errors of the old one.

**Test.** `test_paused_peer_gives_no_advice_to_start_peers`, `test_used_link_keeps_a_tab_logged_in` and `test_new_login_clears_login_errors`.

**Cost.** None.
