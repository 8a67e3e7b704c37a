# An erasure could destroy the neighboring records

**Found by** a model that [reviewed test changes](../test-change-review-9.md), by reading. No real disk has shown it.

**Symptom.** A power loss during an overwrite can garble a whole sector. The other records in it would be lost on that disk, and the store would report damage.

**Cause.** `erasure.state` named only the erased frames, and the repair needed their headers to be intact.

**Fix.** Version 2 of the file also has the other bytes of each 4 KiB page that is overwritten. A start scans the log file, and writes the stored content only where no valid frame is, so a restored backup keeps its records.
Those bytes can belong to records that are withdrawn later, so maintenance removes the file, and a leftover temporary one, also after an error.

| Option | Why not |
|---|---|
| Compact instead of overwriting | Up to 64 MiB for each withdrawn record |
| Copy the neighbors to the end of the log first | Their old frames then need an erasure too, and so do the neighbors of those. |
| Align frames to sectors | Most records are smaller than one. |

**Cost** (arithmetic). About 8 kB more are written for an isolated frame, in the two copies of the file, and nothing for adjacent ones. A batch ends at 2 MiB of neighbors, so scattered erasures take 3 fsyncs for about 500 frames instead of 4,096.

**What remains.** An append rewrites the last page of the log too. On a disk that garbles sectors, the previous commit's records in it are reported as damage, and fetched again.

**Tests.** `power_loss_that_garbles_the_pages_of_an_erasure_loses_no_neighbor`, and `torn_erasure_of_an_earlier_release_is_finished_also_after_a_write_error` for version 1.
