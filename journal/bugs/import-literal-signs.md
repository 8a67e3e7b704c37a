# Two number formats published a wrong value

**Found by** the last clients tester, a model, on real peers.

**Symptom.** 33.5 in `\-0.0` lost its sign, as did `<0.5`. `00" g"` published its unit, which `--range` does not select.

**Cause.** Literals were omitted unless the format was a code, and two zeros made it one.

**Fix.** A sign directly before the digits is published. Text after padded digits and a space is omitted.

**Test.** `literal_sign_is_published_but_no_unit`.

**Cost.** A workbook with such signs that 0.2.0 imported causes one question.
