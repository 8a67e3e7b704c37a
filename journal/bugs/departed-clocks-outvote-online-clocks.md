# Open: clock samples of departed machines outvote the online clocks

**Found by** the core tester, a model, on real processes, in 5 of 5 runs.

**How it showed.** 10 peers whose clocks were 1 h fast joined 4 peers with right clocks for 8 s each, one at a time. The 4 then saved records dated 30 minutes ahead and listed `wrong_clock`. After slow clocks, they refused present timestamps.
It usually ended after 5 minutes. In one run, a peer was still wrong after 16.

**Cause**, by reading. `network_time.rs` in `lumen-membership` keeps a departed machine's sample for 15 minutes, or indefinitely while at most 8 remain, and clamps the view's median to the samples. This does not explain the recoveries after 5 minutes.

**Fix.** None was attempted.

**Test.** `test_departed_clocks_do_not_set_network_time` is slow and expected to fail.
