# An open prompt blocks other imports and withdrawals (open)

**Found by** a tester, a model, by reading, and reproduced on real processes with a pseudoterminal.

**Cause.** The import lock is held from the plan to its execution, so also at `Continue?`. Every other command exits with 1 at once, and its error now mentions the prompt.

**Not tried.** Releasing the lock at the prompt needs a second comparison afterward, because another import may have changed the datasets that the plan has read.

**Test.** `known_issue_open_prompt_blocks_another_withdrawal`.
