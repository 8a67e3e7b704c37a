# Exports changed values

Found by the clients tester, a model, with real processes.

**Symptom.** Parquet made integers of `+32470123456` and `-007`, merged distinct decimals of 21 digits, and made a column with `2e+16` text. `:integer` rounded a large fraction. CSV put an apostrophe before `-1,250.5`.

**Cause.** The rules for codes ignored signs, a limit on magnitude stood for one on digits, and CSV had its own number syntax.

**Fix.** A column is inferred as a float only if printing the float restores every digit. Integers are converted from exact decimals. CSV uses the syntax of filters.

**Test.** `inference_changes_no_value`, `integer_conversion_does_not_round` and `only_formulas_are_escaped`.

**Cost.** Such columns are text unless they are declared as `:number`, which rounds.
