# A holder with empty pages blocked listings

**Found by** a reviewer, a model, with a mock holder in the simulator.

**Symptom.** One holder answered each scan with a page that covered one ID. The range stayed uncovered, and a filtered listing advanced one ID per step.

**Cause.** A short page counted as a report of records, or, with a filter, as the result of a slow disk. Neither can explain the response to a probe, which reads only the index.

**Fix.** A truncated response to a probe is invalid, and its holder counts as silent.

**Tests.** `holder_with_empty_pages_leaves_no_range_uncovered` and `holder_with_empty_pages_stops_no_filtered_listing`.

**Limit.** A holder that first reports a mismatch can still do both. An honest holder with the only copies and a slow disk sends the same bytes.
