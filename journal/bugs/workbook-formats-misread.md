# A workbook was not read as it is displayed

**Found by** the tester of the clients, a model.

**Symptom.** Black text on a solid fill without a color, which is how openpyxl saves black, or on a black gradient was published without a question. With `--cell-labels include`,
`33.5°S` became `-33.5°S` and `15k` became `15000k`. The offset in `hh:mm"+10:00"` and the infix in `00"°"00.000` were dropped without a question.

**Cause.** A fill without a known color counted as white. A label was joined with the stored number, and only the affixes of numbers were labels.

**Fix.** Such a fill is black, and a gradient has the mean of its stops. A label that replaces the sign or names a scale gets the displayed number. A zone and an infix are labels. No spreadsheet program was at hand to compare with.

**Tests.** `text_in_the_color_of_its_background_is_private`, `label_beside_a_value_needs_a_decision`.

**Cost.** A question for the formats with a zone or an infix.
