# Workbook cells were published with another value

**Found by.** The import tester and the clients tester, both models.

**Symptom.** 1887-06-14 became `-109968:00`, 25% became `0.25`, and `P007` became `7`. Values under a merged cell or a format such as `;;;@` were published, as were the text of a damaged entry and the placeholder 0 of a formula. A format of 65,536 zeros ended the peer.

**Cause.** Formats were compared with a few literal strings, and every serial date below 1 was a duration. The cell reader stops before the end of an entry, where the checksum is verified. The length of a format was used as a formatting width, which panics above 65,535.

**Fix.** `formats/number_format.rs` parses the format and selects its section for the value. `formats/cell_text.rs` renders the value or refuses the cell. Every entry is read to its end first. A result of 0 is refused in a workbook that asks for recalculation.

The corrected rows would be new to the comparison, so it also digests each row with the texts of release 0.2.0, and asks about `--similar-rows`.

**Tests.** `import/tests/workbook_cells.rs`, and `rows_with_the_cell_texts_of_release_0_2_cause_a_question` with real peers.

**Cost.** By arithmetic: a workbook is decompressed three times instead of twice, and each cell is formatted twice. A row with a corrected cell takes about 250 B of memory, and its file is compared with all own records.
