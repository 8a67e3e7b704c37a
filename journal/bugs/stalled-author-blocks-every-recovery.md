# One stalled disk failed the recovery of the whole ring

**Found by** the developer of the recovery, a model, as a limit of 0.3.0.

**Symptom.** An online author with a stalled disk had one record to deliver. `lumen recover` failed in every lost range, and its operator may not own that machine.

**Cause.** The redelivery had one result for all ranges and all peers.

**Fix.** A failed delivery names its ranges, and only those fail. A peer knows from its index, without its disk, where it has records. Skipping such a peer had been tried before, and denied 108 of 300 records.

**Cost and limit.** None in time. The ranges of the undelivered records still wait for that disk or for its peer to stop, and those of a busy author can be all.

**Test.** `stalled_author_blocks_only_the_ranges_of_its_records`.
