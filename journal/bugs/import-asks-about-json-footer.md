# A changing total in JSON Lines stopped each import

**Found by** the second import tester, a model, on real processes.

**Symptom.** `{"total": N}` after `--last-line` caused a question whenever N changed.

**Cause.** The [fix for replaced rows](import-tail-row-is-replaced.md) took every object there for an observation.

**Fix.** An object without any published column is a footer, as a row of another table is.

**Test.** `json_line_after_the_last_line_is_a_footer_only_without_a_published_column`.

**Cost.** The known issue about rows of another table covers such objects too.
