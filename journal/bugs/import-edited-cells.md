# A row with one cleared and one filled cell was published again without a question

**Found by** a review of the fix for [row pairing](import-row-pairing.md), by a model.

**Symptom.** A corrected row of an imported file became a second record.

**Cause.** Such rows never matched, because a count under `wren` instead of `robin` is another observation.

**Fix.** They match if at least half of the file is published unchanged. Then the file is a version of an imported one, and lacks the earlier row.

**Test.** `edited_row_with_a_cleared_and_a_filled_cell_is_similar`.

**Cost.** A needless question if an extended file gains such a counterpart of another file's row.
