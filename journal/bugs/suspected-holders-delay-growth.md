# Checks with suspected holders delayed a replacement holder

**Found by** a developer, a model, in the simulator, after another change had shifted the random choices. A write took 20.1 s after 4 of its 6 holders had failed, against a bound of 20 s.

**Cause.** A neighbor's slice grew twice. The transfer of the second range waited 3 s for the first pass, whose checks with the failed holders ran until their timeout.

**Fix.** A pass ends for an added range if its only first attempts are with suspected holders. The next pass checks them again.

**Test.** `write_is_saved_soon_after_three_of_five_holders_fail`.
