# A padded code loses its suffix (open)

**Found by** an import tester, a model, by reading. The lead, a model, confirmed it with a dry run on a real peer.

**Symptom.** The number 7 in the format `000" B"` is displayed as `007 B`, and imported as `007`. At 0f20243 it was imported whole.

**Cause.** 4792394 added `has_unit` to `import/formats/cell_text.rs`, so that `00" g"` gives a number that `--range` matches. It takes every suffix after a space for a unit.

**Fix.** None was tried. Removing `has_unit` restores the suffix, and the lesser bug with it. No test shows the bug.
