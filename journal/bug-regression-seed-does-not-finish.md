# A regression seed does not finish (open)

**Found by** the test suite. `lumen-sim run --kinds=27 3003468` had no verdict after 15 minutes. At 3e1fdd7 the whole simulation suite took 12.

**Cause.** Untraced. Simulated time advances, at a few seconds per second. A stack sample of a slow run was in `judge_pending_ranges`, called for a finished check.

**No fix was tried.** The seed moved from `regression_seeds.txt` to `known_issue_scenario_with_small_quotas_and_restarts_does_not_finish`, which is ignored,
because an expected failure would have to finish too. Nobody has reviewed that move. Whether the seed violates a promise is unknown.
