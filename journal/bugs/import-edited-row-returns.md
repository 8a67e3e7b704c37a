# A deleted and withdrawn row that returns with an edit is published (open)

**Found by** a tester of the import, a model.

**No fix possible without a key.** The row has left the file, and its record is erased. After that, the file with the edited row has the same bytes as one to which a similar observation was appended, and a weekly import must publish that without a question.

| Option | Why not |
|---|---|
| Ask about all new rows after a withdrawal | Every later week asks. Asking once covers only the next week. |
| Store a hash of the row without each cell | Anyone with the directory could enumerate a withdrawn position one cell at a time. The same species at the same site on another day would ask too. |

The same holds for an edited row that moves up from a second table below `--last-line` while another takes its position. A summary that changes each week beside a new row has the same form.

**Tests.** `known_issue_deleted_row_that_returns_with_an_edit_is_published` and `known_issue_edited_row_of_another_table_is_published_if_it_is_replaced`.
