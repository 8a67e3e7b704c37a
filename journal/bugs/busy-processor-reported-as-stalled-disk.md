# A shortage of processor time was reported as a stalled disk

**Found by** the limits tester, a model.

**Symptom.** On a saturated core, peers with their data on a tmpfs reported `disk_stalled`, and answered writes with 500 `storage_error`.

**Cause.** The disk counted as stalled after 5 s without a finished write, whether or not the process had got to run.

**Fix.** The 5 s start anew whenever a datagram or a timer is 100 ms late.

**Test.** `write_that_waits_for_the_processor_is_no_stall`.

**Cost.** A disk that stalls while the processor stays overloaded is reported after 2 minutes.
