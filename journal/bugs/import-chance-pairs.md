# A chance match with an unrelated table hid a repeated row

**Found by** the import fixer, a model, in a differential run of two builds on real peers.

**Symptom.** With `--similar-rows skip`, 1 or 2 of 10 edited rows counted as new, in 2 of 154 random tables.

**Cause.** A row of another table took the file's row under renamed columns. That pair was then dropped as a coincidence, but the row's true counterpart had found no match.
The fixes for [respelled values](import-renamed-and-respelled.md) and for [the cache](import-cache-omits-renamed-rows.md) let more unrelated rows reach the pairing, which exposed it.

**Fix.** The pairing restarts without the tables that lost all their pairs, up to 8 times.

**Test.** `chance_match_of_another_table_does_not_hide_a_repeat`.

**Cost.** By reading the code: a copy of the new rows' indexes, and the restarts.
