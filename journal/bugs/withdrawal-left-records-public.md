# A withdrawal exited with 0 and left records public

**Found by** the tester of corrections and withdrawals, a model, and the tester who followed the others' leads, a model.

**Symptom.** `withdraw --dataset` omitted a record with a flipped byte, a record whose entry in the dataset's log had one, and every record of a key that `key import` had replaced.
An own retraction with a wrong timestamp, which withdraws nothing, counted as "withdrawn before".

**Cause.** The search dropped every ID that no listing returned, since an interrupted import logs IDs that it never stores. It did not check the form of a retraction, and the log had no checksums.

**Fix.** Each ID now ends in one of four ways: it is a target; a matched retraction proves it withdrawn; an undamaged peer that signed it lacks it; or it is reported, and the exit code is 1.
Damage, or an unresolved record that joined the dataset, causes a search of the network. The other records are withdrawn first, because refusing all would keep more of them public.

Each entry of the log has a CRC-32, and a read repairs one wrong byte by trying all 7,140 changes. Only reporting the damage would have left no remedy: no other peer has the log.
Worse damage is reported only while the author has a record without an entry, so the remains of a torn append cause no lasting error by themselves. The first append converts the old file.

**Tests.** `dataset_is_withdrawn_despite_a_damaged_record_and_a_damaged_log`, `dataset_of_a_replaced_key_is_not_reported_as_withdrawn`, `retraction_with_a_wrong_timestamp_is_no_earlier_withdrawal`, and those of `record_log.rs`.

**Cost.** 4 more bytes of disk for each imported record.
