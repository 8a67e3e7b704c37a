# Rows with rounded times were published again without a question

**Found by** the second clients tester, a model, with real processes.

**Symptom.** Every row was repeated after `06:30:45.123456` became `.123`, or a time became a serial date with 4 decimals.

**Cause.** Seconds and nanoseconds were compared for equality, whatever their number of digits.

**Fix.** A time is an offset in its minute with a resolution. Two agree if they differ by less than the coarser resolution, and a truncated form is paired before a rounded one. A time that rounding can carry into another minute has a reading for each.

**Test.** `only_other_spellings_of_a_value_agree_with_it`.

**Cost.** A question if rows differ only in times such as `45.7` and `46`. The import cache is rebuilt once.
