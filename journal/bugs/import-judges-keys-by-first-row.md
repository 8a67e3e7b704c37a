# A short first ID hid the serial numbers of a file

**Found by** the import tester, a model, on real processes.

**Symptom.** A withheld row with an ID of 9 digits was published from another file, if the first ID of that file was short, or had 8 digits and started with 19 or 20.

**Cause.** The first row decided whether keys are global, and any such 8 digits passed for a date.

**Fix.** One unique identifier in any row makes the keys of a file global. Only a valid date is no serial number. Judging each key by itself was rejected, because it misses the real IDs that are valid dates.

**Test.** `serial_number_identifies_a_row_whatever_the_other_keys_are`.

**Cost.** A file that mixes row numbers with serial numbers can cause a needless question. The check shares the pass that hashes the rows; its time was not measured.

That cost was understated, and the rule was [replaced](import-makes-all-keys-global.md).
