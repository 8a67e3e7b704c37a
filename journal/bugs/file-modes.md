# Cluster directories and flag files were readable by other users

**Found by** the operator tester and the storage tester, both models.

**Symptom.** `cluster up` created data directories with mode 0755, and `paused` had 0644. No secret was exposed.

**Cause.** Both were created with the default mode.

**Fix.** They get 0700 and 0600.

**Test.** `only_the_owner_can_access_the_data_directory_and_its_files`.

**Cost.** None.
