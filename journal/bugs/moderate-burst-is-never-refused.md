# A moderate burst by all authors was never refused

**Found by** the limits tester, a model.

**Symptom.** After 10 times the normal writes for 20 s, a ring that was half idle stayed saturated. Over 90% of the burst was admitted, and hundreds of writes missed their 4 copies.

**Cause.** No author shed load below 1.25 records per second or 50 unsaved records, and an idle author admitted any batch. Retries had no common bound.

**Fix.** [Admission by the backlog that other peers report, and one retry budget](../admission-by-backlog.md). In an overload, a stalled request of up to 1 MiB also goes to temporary holders.

**Tests.** `collapse.rs` of the simulator, and the tests of `lumen-net/src/load`.

**Cost.** In an overload, an author of few writes is refused too, and an admitted write may have waited 6 s. The copies of a stalled write start at 11 to 12 s instead of 10 to 13 s.
