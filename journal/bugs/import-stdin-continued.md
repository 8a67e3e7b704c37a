# An unrelated import from stdin continued an unfinished one

**Found by** the last clients tester, a model, on real peers.

**Symptom.** `unfinished_import` disappeared although none of its rows was published.

**Cause.** Before it has a plan, an import from a pipe was identified by its name and the size 0.

**Fix.** Nothing continues such an import, because its content is unknown.

**Test.** `import_from_stdin_without_a_plan_is_not_continued`.

**Cost.** It must be dismissed even after a true repetition.
