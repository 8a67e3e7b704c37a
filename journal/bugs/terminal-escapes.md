# Records could control a terminal

Found by the clients tester, a model, with real processes. That was for `get --json`; CSV was suspected.

**Symptom.** U+009B and other control characters in a payload reached the terminal.

**Cause.** JSON escapes only the characters below U+0020, and CSV none.

**Fix.** On a terminal, exports, `get --json` and the results of commands write control characters as JSON escape sequences. Pipes and files are unchanged.

**Test.** `control_characters_are_escaped_across_writes`.

**Cost.** None.
