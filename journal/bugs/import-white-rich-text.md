# White text in a part of a cell was published

**Found by** the last clients tester, a model, on real peers.

**Symptom.** A cell that shows `seen` was published with the hidden coordinates after it.

**Cause.** Only the font of the whole cell was compared with its background.

**Fix.** The scan of a sheet also collects the colors of the runs of shared and inline strings.

**Limit.** Of a theme's or palette's colors, only white is known. Black runs are ignored.

**Test.** `white_part_of_a_text_marks_its_row`.

**Cost.** One more pass over the shared strings.
