# Two unrelated quotes merged the rows between them

**Found by** the tester of the clients, a model.

**Symptom.** In an unquoted file, one cell started with a quote and a later one ended with an inch mark. 49 rows became the text of one cell, with exit 0, and one of them was private.

**Cause.** The check covered only ditto marks, and an archive had none.

**Fix.** Both readers ask if two lines of a quoted cell would be complete rows without the quotes. Asking whenever such a cell has enough separators would stop ordinary notes with commas and line breaks.

**Tests.** `quotes_around_lines_that_are_rows_cause_a_question`.

**Cost.** A note that fits by chance needs `--quotes enclosing`.
