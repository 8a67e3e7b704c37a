# The fault test blamed a catch-up for a destroyed disk

**Found by** one run of `promises_hold_under_process_and_disk_faults` on a loaded machine.

**Symptom.** A peer had "completed without" 126 records, about all of its slice, at the instant at which the run destroys two machines. The run's files were gone, so the cause was inferred from these numbers and then reproduced in a test.

**Cause.** The machine was killed between the entry of the catch-up and the inspection of the disk. The checker took the next inspection: the empty one that stands for a destroyed disk.

**Fix.** A catch-up is not judged by an inspection after the loss of its disk.

**Test.** `catch_up_is_unjudged_if_the_machine_was_destroyed_before_its_inspection`.
