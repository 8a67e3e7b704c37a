# A field with a comma in its name could not be a column

**Found by** the API tester, a model, on real processes. `read_table(["Length, mm"])` returned the null columns `Length` and `mm`.

**Cause.** Every comma separated two columns.

**Fix.** `\,` is a comma in a name. The Python client escapes the elements of a list.

**Test.** `escaped_comma_is_part_of_a_column_name`, `test_column_name_may_contain_a_comma`.

**Cost.** `read_table(["a,b"])` names one column; `read_table("a,b")` names two.
