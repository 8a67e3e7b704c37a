# An import of 0.2.0 counted as saved although a pending row was destroyed before the upgrade

**Found by** the second operator tester, a model.

**Symptom.** After a kill, one flipped bit and the upgrade, an import of 500 rows was `saved` with 499 in the network.

**Cause.** 0.2.0 stores no count of its writes, so the first start had nothing to compare.

**Fix.** Damage at a start without `writes.state` is a loss of unknown size, which makes every pending import unfinished. It adds nothing to `lost_write_count`, because the damage may have hit only replicas.
A single pending write of 0.2.0 that is destroyed in this way leaves no trace but the report of damage.

**Test.** `damage_before_the_first_state_file_changes_the_loss_total`.

**Cost.** Such an import must be repeated even if the damage hit none of its rows.
