# The demo failed when the returning peer's slice shrank

**Found by** the operator tester, a model, who followed the README.

**Symptom.** `lumen demo` exited with 1 in 5 of 34 runs: "the peer lists record ... but does not return it".

**Cause.** The last step sampled the slice once and then read back up to 100,000 records. Two peers had just joined, so the slice could shrink meanwhile.
The peer then handed off and deleted records that the demo still expected. The peer was right and the check was wrong.

**Fix.** When a record is missing, the demo reads the status at once. If the address is still in a `complete` chunk, it fails as before. Otherwise it
verifies the new slice from the start, so a success still means that every record of one whole slice was read back.

**Test.** `missing_record_is_an_error_only_while_its_address_is_in_the_slice` covers the rule. The race itself needs real runs; no test forces it.

**Cost.** A run in which the slice shrinks repeats the last step.
