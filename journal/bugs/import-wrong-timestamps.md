# An import gave rows wrong timestamps, and refused valid dates

**Found by** the import tester, a model. The clients tester, a model, found the cases with a column `mm`.

**Symptom.** With exit code 0, a time column was ignored after a zoned date or an interval, `21:00-23:00` was read as an offset, a minute without an hour
or a day without a month moved to another part, `15` among `HHMM` times became 15:00, a repeated hour got its earlier offset, and one mistyped row
reversed day and month in all rows despite `dateFormat` or the names `mm,dd,yyyy`. Several ISO 8601 forms were refused.

**Cause.** The cells were joined into one text, which lost their meaning. The parser ignored what followed an offset or a slash, and resolved clock changes silently.

**Fix.** Intervals and midnight are resolved for each cell. Any missing part before a present one is an error. Only a name may follow an offset, and the end of an
interval may have nothing that applies to its start. A time with two readings is refused. A declared order binds its table, and two named parts of a date determine the third.
The parser accepts the basic format, hours alone, ordinal and week dates, a date with an offset, and any space before AM or PM.

**Tests.** `import::tests::timestamps::ambiguity`.

**Cost.** A local time in a repeated or skipped hour needs an offset in the file, or `--skip-lines`. The import cache is rebuilt once, because more texts are dates.
