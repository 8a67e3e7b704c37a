# A restore published the records that a later part of its file withdraws

**Found by** the withdrawals tester, a model.

**Symptom.** `cat older.backup newer.backup`, restored into an empty network, saved the withdrawn records at all holders until the import reached the second part. After a kill, 100 of 100 stayed public.

**Cause.** The import submitted the file in its order.

**Fix.** It puts a retraction from the file directly before each record that it withdraws, so the peer refuses the record, also if a full quota splits the batch.

**Cost.** Each such retraction is submitted twice. A record stream with retractions is now read two more times, as a backup already was.

**Test.** `restore_refuses_a_record_that_a_later_part_of_its_file_withdraws`.
