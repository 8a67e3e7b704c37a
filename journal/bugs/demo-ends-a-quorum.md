# `lumen demo` hung when its kills ended a quorum

**Found by** a release check, run by a model: 1 of 4 runs in a clean clone. The first remedy only chose the two peers whose slices overlap least.

**Cause.** The demo ran with replication 5. After its first kill, a range had 4 voters, and 2 further kills were half of them. Keeping 5 would not help: the returning peer has restarted, so 3 votes do not suffice.

**Fix.** The demo uses replication 6, with which [the voters stay 6](../voter-minimum.md). It kills the first two peers that take no writes, whatever their slices.

**Test.** `demo_verifies_the_catch_up_and_removes_its_files`; `two_of_24_machines_can_be_lost_after_passing_faults` covers the rule.

**Cost.** The demo stores a fifth more copies (arithmetic).
