# A withdrawn row was published again without a question

**Found by** the testers of imports, withdrawals and the page, all models.

**Symptom.** After an edit, a re-save, a dropped or added column or a new source, a withdrawn nest was public again. On a second computer, the answer for one file also covered all others.

**Cause.** Withdrawn rows had only an exact digest. The rule that a missing row causes a question existed for skipped and private rows only, in two more copies. Answers were stored for the peer.

**Fix.** One list and one rule for all withheld rows, with each answer in its dataset. See [the design](../import-ownership.md). `--skip-lines` no longer answers for the other rows that another computer has passed.

**Tests.** Those of `tests/withheld_rows.rs`, and the model test.

**Cost.** One question after a withdrawn row is deleted from its file, and one for each dataset about withdrawals elsewhere.
