# The page was green although its own coverage showed too few copies

**Found by** the page tester, a model, with real processes.

**Symptom.** The header was green while 131 own records had no holder online. A look-up said that a saved record is "on this peer and 3 other machines", also if it was damaged or they were offline.

**Cause.** The header used only the status, which knows only the own neighborhood.

**Fix.** A shortfall in the latest measurement makes the header a warning. A look-up states the confirmation, and the totals count the damaged own records that are still to be fetched.

**Test.** `test_header_is_not_green_beside_too_few_copies`.

**Cost.** In a large network, the warning stays until the next **Measure**.
