# A formula passed the CSV export after a line break

**Found by** the client tester, a model, with LibreOffice and real processes of 69876ded.

**Symptom.** With the semicolon as the only separator, the spreadsheet evaluated the second line of a remark.

**Cause.** Only the start of a cell was escaped. A reader that does not split at commas sees the opening quote inside a field, so quotes do not keep the cell whole.

**Fix.** A formula also gets an apostrophe after a semicolon, tab or line break, and behind quotes there. So does a sign alone at the end of a cell, which the tester of that fix, a model, joined to a formula in the next cell.

**Cost.** A remark with a list, such as a line `- sunny`, gains apostrophes in CSV. Signed numbers stay, and the other formats have the exact text.

**Test.** `only_formulas_are_escaped`.
