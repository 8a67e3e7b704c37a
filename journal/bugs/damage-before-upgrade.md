# An import of 0.2.0 counted as saved although a pending row was destroyed before the upgrade

**Found by** the second operator tester, a model.

**Symptom.** After a kill, one flipped bit and the upgrade, an import of 500 rows was `saved` with 499 in the network.

**Cause.** 0.2.0 stores no count of its writes, so the first start had nothing to compare.

**Fix.** Damage at a start without `writes.state` is a loss of unknown size, which makes every pending import unfinished. It adds nothing to `lost_write_count`, because the damage may have hit only replicas.
A single pending write of 0.2.0 that is destroyed in this way leaves no trace but the report of damage.

**Test.** `damage_before_the_first_state_file_changes_the_loss_total`.

**Cost.** Such an import must be repeated even if the damage hit none of its rows.

**Second fix.** A frame with a flipped byte in its body or checksum still has its kind, and its ID either stored or as the hash of its content. The first start after the upgrade reports such an own record
as `lost`, unless it has a receipt. On real processes, its status was 404 before. The test is `upgrade_identifies_a_pending_write_with_a_flipped_byte`. It costs a second read of the damaged frames.

**Open.** Nothing is identified if any damage is not a record frame with an intact header. A zeroed frame equals a zeroed replica, and a zeroed page may have held the receipt, so no fix is possible for those.
One flipped bit in a header could be found by a search against the checksum, which was not tried: `known_issue_upgrade_misses_a_pending_write_with_a_damaged_frame_header`.
