# Counts of other species were taken for renamed columns

**Found by** the tester of the import fixes, a model, on real peers.

**Symptom.** Of 365 visits with butterfly counts, 8 to 14 counted as similar to the bird counts of the same visits. `--similar-rows skip` omitted them.

**Cause.** Three pairs with four equal values each sufficed, and zeros and small counts were among those values.

**Fix.** A short number, a single character or a word such as `yes` identifies nothing in a renamed column, and one renamed cell must have another kind of value.

**Test.** `counts_of_other_species_are_not_renamed_columns`.

**Cost.** If only such columns are renamed, that is recognized only if half of the new rows or of the published table are paired. Two tables with equal counts in half of their rows still cause the question.
