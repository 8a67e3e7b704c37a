# Rows of a Darwin Core Archive were omitted or garbled

**Found by** the import tester, a model.

**Symptom.** With exit code 0, an extension such as GBIF's `multimedia.txt` was omitted as a repeat, a table with mixed line terminators
lost its first rows, and a tab character in `fieldsTerminatedBy` split the rows at their spaces.

**Cause.** A repeat was recognized by its terms, never by its rows. The declared terminator applied if it occurred anywhere in the first block, so
that the skipped header extended over data rows. XML normalizes a tab in an attribute to a space.

**Fix.** An extension repeats the core only if its core rows have each of its values. GBIF's verbatim files, which differ from the interpreted ones by design, are
still recognized by name. The declared terminator applies only if the header ends with it, and merged rows without a header are refused. The tab is read from the attribute's source text.

**Tests.** `import::tests::archives::declarations`.

**Cost.** By the code, one more pass over the core and over each extension that declares no new term, and a hash in memory for each value of that extension.
