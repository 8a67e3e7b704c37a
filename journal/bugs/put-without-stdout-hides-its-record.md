# `put` failed without naming the record that it had saved

**Found by** the API tester, a model, on real processes. With stdout on a full device, it exited with 1, and a repetition would have created a second record.

**Cause.** The error of printing the result lacked the advice that the errors of requests have.

**Fix.** The error names the ID and the `--timestamp` for a repetition.

**Test.** `put_with_unwritable_stdout_identifies_its_record`.

**Cost.** None.
