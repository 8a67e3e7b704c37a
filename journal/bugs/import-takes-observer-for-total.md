# An omitted observation of an observer named Max was taken for a total

**Found by** the second import tester, a model, on real processes.

**Symptom.** A skipped row, or one after `--last-line`, whose first cell was `Max` or had a word such as `median` was published after an edit, with exit 0.

**Cause.** The [fix for footers](import-confuses-footers-and-observations.md) took such a label for a total unless the layout's sample had it. A total may be replaced by any other omitted row.

**Fix.** That check is deleted. Only the row classifier, which also looks at the other cells, calls a row a total.

**Test.** `omitted_observation_with_a_summary_word_is_no_total`.

**Cost.** None was seen: all footers of the tests still change without a question.
