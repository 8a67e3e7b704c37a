# The page omitted records and columns without saying so

**Found by** the page tester, a model, with real processes.

**Symptom.** Search showed the 1,000 lowest IDs as if they were the newest. Tables dropped columns after the 60th, ended at 2 MiB, and cut an emoji in two. "Fetched by sync" was a third under the missed count after a quick restart.

**Cause.** The limits had no text, and cells were cut by UTF-16 units. The count was true: the author was still sending its writes when the peer returned, so sync did not fetch those.

**Fix.** Each limit has a sentence with the way to get the rest, cells are cut between grapheme clusters, and the count says what it excludes. A search for the newest records would read all of them.

**Test.** `test_true_states.py`. The expected-failure test of the count asserted the missed count, which the figure is not, and was removed.

**Cost.** None.
