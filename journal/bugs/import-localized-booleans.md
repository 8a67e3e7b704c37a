# Rows that a localized boolean marks private were published

**Found by** the fourth clients tester, a model, on real peers with LibreOffice.

**Symptom.** A CSV with `publicar` = `FALSO` or `protected` = `VERO` was published whole, with exit code 0. A workbook was published again from its Dutch CSV, in which `TRUE` is `WAAR`.

**Cause.** A spreadsheet writes booleans in the language of its locale. The privacy check knew four languages, and the comparison none.

**Fix.** Both use one list, with what LibreOffice wrote in 51 locales. Such a word makes a row private in any case, but shows that a cell is public only in uppercase, because `Salah` is also a name.
The comparison also reads local words for AM and PM, and Roman months, which the same files showed.

**Tests.** `localized_boolean_is_a_flag`, `only_other_spellings_of_a_value_agree_with_it`.

**Cost.** One more hash of each short text in a comparison.
