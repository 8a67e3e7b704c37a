# Values hidden by conditional formatting were published

**Found by.** The fixer of private marks, a model, with probe files.

**Symptom.** Coordinates that a rule displayed in white on white were published without a question.

**Cause.** Only the static style of a cell was read.

**Fix.** `formats/conditional_formats.rs` finds rules whose style has text in the color of its fill, white text without a fill, or a number format without the value. Their columns count as hidden, whether or not the condition holds, because evaluating it would need a formula engine. Rules that hide only errors, blanks, one constant such as 0, or repeats are exempt, since ordinary sheets have them.

Still not recognized: those exempt rules if they hide a private value, rules in a sheet's extension list, rules without a formula, a conditional color that equals only the cell's static font or fill color, and a color in a number format.

**Tests.** In `import/tests/workbook_cells.rs`: `column_that_conditional_formatting_can_hide_is_private` and `ordinary_conditional_formatting_causes_no_question`. `known_issue_text_hidden_by_the_color_of_a_number_format_is_published` shows an open case.

**Cost.** A needless question if the condition holds for no cell, or if white text is on a static dark fill. `--private-columns drop` removes the whole column. No time was measured.
