# `day_of_month` was taken for the month

**Found by** the tester of the clients, a model.

**Symptom.** `--timestamp-column day_of_month,month,year` dated 2 May as 5 February.

**Cause.** The word `month` took precedence, and two months were accepted.

**Fix.** `X of Y` is an X, a second month with a word for a day is the day, and any other two columns with one part are refused.

**Tests.** `every_part_of_a_date_is_applied`.

**Cost.** None.
