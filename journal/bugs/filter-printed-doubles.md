# Filters missed doubles that were printed with 17 digits

**Found by** the second clients tester, a model, with real processes.

**Symptom.** `--where depth=4.3` omitted `4.2999999999999998`, with exit 0.

**Cause.** The fix for [wrong matches](filter-values.md) compares decimals exactly.

**Fix.** A fraction whose digits are a printed double takes that double's shortest form. Integers stay exact, because they can be identifiers.

**Test.** `printed_doubles_equal_their_shortest_form`.

**Cost.** Two fractions of over 15 digits that both print one double are equal.
