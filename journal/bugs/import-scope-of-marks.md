# Private marks applied to too few rows, too many, or the wrong columns

**Found by.** The second import tester, a model, while testing the fixes in [import-marks-outside-rows.md](import-marks-outside-rows.md) and [workbook-cell-values.md](workbook-cell-values.md).

| Symptom, with exit 0 | Cause |
|---|---|
| The footer `These records are confidential, do not publish` marked no other row. | Its comma made two cells, and only one cell counted as a note. |
| A signature or a second table after a footer canceled its mark. | Any unsuspicious row made the footer a heading. |
| `"Survey, Oak wood"` before a private group name published one private column and dropped a public one. | Titles were split without regard to quotes. |
| `protected` = 1, displayed as `Tak`, was published. Release 0.2.0 stopped. | Only the label was checked. |
| Skipping one private row with a surplus comma dropped all later rows. Release 0.2.0 kept them. | Every suspicious row counted as a heading. |
| A colored print header `Sensitive` was not found. | The color code remained part of the word. |

**Fix.** `formats/row_shape.rs` compares a row with the sampled observations: their width, numeric columns and first values. That decides whether a marked row is a note, and whether a later row makes the note a heading. A note stays a footer if a blank line follows it but none precedes it, if another table follows, or if it has a word such as `above`. A syntax error does not make a note. Titles are parsed like other rows, and without quotes only if that fails. A flag counts by its stored value too; a stored 0 whose unknown label would count as a mark is published as `0`.

**Tests.** The last five in `import/tests/private_annotations.rs`; `stored_value_of_a_labeled_flag_decides` and `mark_in_a_print_header_is_found_after_a_color` in `import/tests/workbook_cells.rs`.

**Cost.** `Owl,private,,` has the shape of `Status,confidential`. Unless a sampled row also starts with `Owl`, it causes a question, which `--keep-lines` answers. A note with the shape of an observation still marks only itself. No time was measured.
