# Ordinary files were refused without a usable remedy

**Found by** the importer tester, a model.

**Symptom.** No option imported dates in Unix milliseconds (ArcGIS), `10:30 p.m.`, a date with a time beside a time column (Survey123), a template that repeats a column's name, or an archive with a separator of several
characters, another line terminator, or a header that differs from `meta.xml`. After a title was deleted, no question offered `--forget header-line`. `0001-01-01` was taken for a date, and a last row `Max` for an observation.

**Cause.** Each form was unknown.

**Fix.** All are read. A number is a Unix time only with 10 to 13 digits, if it is no compact date, and if its column has one unit. A date's own time yields to the time column if it is a local noon or midnight.
A repeated name is accepted while its later cells are blank or dropped; numbering the names was rejected, because a payload has the header's names. More labels and the formulas for a maximum, minimum or deviation mark a summary row.
The header stays a guard, because a swapped one usually shows a wrong `meta.xml`, so the new option `--ignore-headers` overrules it.
The extension rows of a core row that `--invalid-coordinates skip` omits are omitted too. A summary under an unknown label is still [published](../import-remaining-faults.md#what-no-import-can-know).

**Tests.** `dates_of_form_servers_are_read`, `repeated_column_name_is_accepted_if_it_is_blank_or_dropped`, `separator_and_terminator_can_be_any_text`, `descriptor_can_overrule_the_header_but_not_its_private_names`, `extension_rows_are_skipped_with_their_core_row`, `question_offers_to_find_a_moved_header_and_no_line_of_a_json_array`, `last_row_with_the_label_of_a_statistic_is_a_total`.

**Cost.** None measured.
