# A tie that was rounded to even repeated a row

**Found by** a review of the fix for [row pairing](import-row-pairing.md), by a model.

**Symptom.** After 10.25 and 10.34, `--similar-rows skip` published 10.2 of a file with 10.2 and 10.3.

**Cause.** Pairing was greedy, so 10.25 took the only match of 10.34.

**Fix.** Each unpaired published row searches for an augmenting path through the rounded pairs. Pairing ties last would fail for programs that round binary fractions in both directions.

**Test.** `ties_may_be_rounded_in_either_direction`.

**Cost.** By reading the code: two searches per visited row, only while both sides have unpaired rows.
