# A shortage of processor time was reported as a stalled disk

**Found by** the limits tester, a model.

**Symptom.** On a saturated core, peers with their data on a tmpfs reported `disk_stalled`, and answered writes with 500 `storage_error`.

**Cause.** The disk counted as stalled after 5 s without a finished write, whether or not the process had got to run.

**Fix.** The 5 s grow by 30 times the longest recent delay of a datagram or a timer, if that is over 100 ms. A first fix restarted them at each such delay, so one pause of 0.2 s every 3 s hid a real stall for 2 minutes.

**Test.** `write_that_waits_for_the_processor_is_no_stall`.

**Cost.** A disk that stalls while the processor stays overloaded is reported later, after 2 minutes at most.
