# The name of a moved-out log file was used again

**Found by** the operator tester, a model, with real processes.

**Symptom.** The only log file of a killed peer was moved out, as the guide advises. The peer created one of the same name, and moving the first back overwrote 10 pending writes.

**Cause.** Recovery reserved the number in `log.end` only if some log file remained.

**Fix.** It always does. The same condition had hidden a newest file after the snapshot, if all files were gone.

**Cost.** None.

**Test.** `only_log_file_that_is_moved_out_can_return_without_replacing_its_successor`.
