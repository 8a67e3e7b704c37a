# A 0.2.0 holder saved a write with a damaged copy

**Found by** a model, as a limit of [verified confirmations](unverified-confirmations.md).

**Symptom.** On real processes, 2 of 3 holders that ran 0.2.0 had a flipped byte in a record. Its resubmission at an upgraded author was `saved`, and both copies stayed damaged.

**Cause.** 0.2.0 acknowledges a duplicate from its index, and the author counted that like any acknowledgement.

**Fix.** The author reads each record back from a holder of wire revision 0, until the record has its quorum. The read also makes the holder drop a damaged copy, so the next attempt replaces it.
In the same run, all 3 copies were intact at the save. Ignoring such holders would block writes during an upgrade. Reading back only resubmissions would miss retries, and records
that another peer has sent. The unverified acknowledgements still decide whether further holders get the batch, or each read would start a hedge.

**Test.** `holder_of_release_0_2_0_counts_only_if_it_returns_the_record`.

**Cost.** While too few holders are upgraded, the author downloads up to 4 copies of each record, with one request each. With 3 such holders on loopback, 20,000 records took 5.8 s
in a debug build, and 1.9 s in a release build without the fix (real processes, one run each).

**Limits.** A 0.2.0 holder answers from its page cache, and no request makes it bypass that. An author that runs 0.2.0 reads nothing back. That program is released.

[A later fix](read-back-stalls-writes.md) replaced most downloads by scans.
