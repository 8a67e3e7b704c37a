# A slice with few large records oscillated

**Found by** the core tester, a model. A change of timing later made a simulation test show it.

**Symptom.** Peers with a quota of 1 MB and records of 60 kB grew and shrank their slices every 35 s, and fetched and deleted the same records each time.

**Cause.** The maximum length follows from the density of the present slice. With tens of records, the shorter slice's density allowed the longer one, whose density forbade it.

**Fix.** A complete slice lowers the estimate only as far as three standard deviations of its record count allow. A larger fixed hysteresis would also hold back slices with millions of records.

**Test.** `full_holders_get_no_body_and_are_reported_until_others_have_room`, whose traffic limit the oscillation exceeded. It shows the fault only for some timings.

**Cost** (arithmetic). A slice that its quota limits can stay shorter than necessary: by 24% with 100 records, and by 3% with 10,000.
