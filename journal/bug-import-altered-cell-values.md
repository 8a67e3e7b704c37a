# A workbook's dates were published one day late

**Found by** the tester of the import fixes, a model, on real peers.

**Symptom.** 23:59:59.999 was published as the next day, and samples 10 ms apart got one time. As a lead: an amount with the currency format `"R"0` became the text `R12`.

**Cause.** The fix for [displayed formats](bug-import-displayed-formats.md) rounded times within 50 ms of a minute, and took any letter before a digit for a code.

**Fix.** Both rules are undone. A stored number does not show whether its milliseconds are measured or a rounding error, nor a format whether its letter is a currency. Altering a correct value is worse than publishing the stored one.

**Open.** As in 0.2.0, `"P"0` publishes `12`, and a series of formulas can publish `23:59:59.999` for midnight.

**Tests.** `formatted_number_keeps_its_meaning`. `known_issue_code_with_one_digit_placeholder_loses_its_prefix` and `known_issue_calculated_midnight_keeps_its_rounding_error` are expected to fail.

**Cost.** The two open cases.
