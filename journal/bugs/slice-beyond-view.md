# With over 520 peers on 10 machines, joining peers stayed `syncing`

**Found by** the second core tester, a model, with real processes.

**Symptom.** Every peer that joined or restarted lacked saved records for good, and listed no problem.

**Cause.** With fewer machines than the replication parameter, a slice grows to the end of the view, at 264 peers, and rounding extends it further. An earlier fix stopped treating such a view as the whole ring, so nothing judged the part beyond it.

**Fix.** A view extends to the end of the own slice, up to 512 peers. So that the two do not grow with each other, a slice is sized by the nearest 256 successors. Only shortening the slice would not do: with few machines, a complete chunk at the end of the view may never be withdrawn.

**Test.** `view_of_few_machines_spans_the_own_slice`.

**Cost.** By arithmetic, up to 400 instead of 264 successors in a view, only in such rings.
