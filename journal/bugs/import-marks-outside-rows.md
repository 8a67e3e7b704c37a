# Private marks outside a row were ignored

**Found by.** The clients tester and the import tester, both models; further cases came from probes by the fixer, a model.

**Symptom.** Coordinates were published with exit 0, even under `--private-rows drop` or `--private-columns drop`. The mark was in a skipped header row, a group name, a heading, a footer, a merged cell, a comment beside the table or across two lines, or an extension behind a malformed row.

**Cause.** The search covered published rows, titles and one skipped row. The archive reader discarded the errors of its search. Merges were known only vertically, and only for values.

**Fix.** `formats/annotations.rs` sees every row above and below the header, omitted or not, and gives each mark a scope: columns, the rows below, or the table. `formats/sheet_marks.rs` does the same for comments and merged cells. Text boxes, print headers, sheets of notes and strings in a JSON wrapper are searched, and text in the color of its background counts as hidden. An extension that cannot be searched is a question.

Prohibitions are generated from negations and verbs, and zero-width characters are ignored. Of 81 model-written probe files, release 0.2.0 leaked 61, these changes 37 before they were tuned on the probes, and 14 after. The rest are unlisted wordings and flags, text that formatting hides in other ways, strikethrough, and a title as wide as the header.

File names are not judged: `--private-rows drop` would drop all of `sensitive_species.csv`. No rule can detect a location that nothing marks, or that an unlisted wording, a color or a symbol marks; the manual lists these limits. Beyond `--last-line`, the search for a footer ends at the first unreadable row; in JSON Lines and archives it covers one row. Conditional formatting has [its own entry](import-conditional-formatting.md).

**Tests.** `import/tests/private_annotations.rs` and `import/tests/workbook_cells.rs`. The color of a number format, as in `[White]0.00`, was added later: `value_that_the_color_of_its_format_hides_is_private`.

**Cost.** Rows beyond `--last-line` are parsed. A note that only mentions a private phrase causes a question about all rows. No time was measured.
