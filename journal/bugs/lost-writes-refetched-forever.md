# Lost writes were requested from the network without end

**Found by** the second operator tester, a model.

**Symptom.** An idle author with 10,000 destroyed pending writes had 164 kB/s of traffic instead of 0.35 kB/s, also after their dismissal (real processes).

**Cause.** Every pass ran one listing per missing ID, at most 128 s after the previous pass.

**Fix.** An ID whose absence a listing has proved joins a queue, as does a dismissed lost write. A pass retries 16 IDs of that queue. If one of them is found, all are requested again.
Forgetting the IDs would turn `lost` into an unknown write, and would miss a holder that returns.

**Test.** `lost_writes_cause_little_lasting_traffic`.

**Cost.** If only one of 10,000 absent records reappears outside the slice, the author takes up to a day to fetch it (arithmetic). Each start before the dismissal requests every ID once.
