# Rows were repeated if their dates had month names of most languages

**Found by** a review of the documented limits, by a model.

**Symptom.** `17 maja 2024` did not agree with `2024-05-17`, so a table that a Polish spreadsheet had saved was published again without a question.

**Cause.** A hand-written list had the names of nine languages, in one order of fields, and only English weekdays.

**Fix.** The names of months and weekdays come from the GNU C Library's locales, through `pure-rust-locales`. The year may be first, and articles are ignored.
A name with two meanings, such as `listopad`, is an [ambiguous reading](import-displayed-formats.md). Taking any word for any month was rejected: it would pair the visits of two months.

**Limit.** Other calendars, non-Latin digits and further languages are other text, which the manual calls a new record.

**Tests.** `month_names_of_many_languages_are_read`, `english_names_have_one_month`.

**Cost.** One dependency, which has only constants.
