# Another column published a dropped position

**Found by** the tester who followed the others' leads, a model.

**Symptom.** `--private-columns drop` removed `private_location`, and KoboToolbox's `_geolocation` published the same coordinates.

**Cause.** Each cell was judged alone.

**Fix.** If a private or dropped cell has numbers with 4 decimals or more, a second pass makes each cell of its row private that has one of them, also rounded. A rule for the one name would miss a geometry or the URL of a map.
A column that is named as a latitude or longitude stays if `--drop-columns` only removes its duplicate. A position in another notation, such as a grid reference, is not found.

**Tests.** `cell_that_repeats_a_withheld_position_is_private`.

**Cost.** A second pass over those rows only: a dry run of 100,000 rows that all have a private latitude took 631 ms of CPU time instead of 515, and one of a GBIF download 178 instead of 186 (medians of 9 alternating runs, development builds, busy machine). Rows that were published with such a copy count as changed, and `--replace` withdraws them.
