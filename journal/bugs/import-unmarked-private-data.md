# Private data without a known mark is published (no fix possible)

**Found by** the importer tester, a model, and a review of the documented limits.

**Symptom.** A row is published without a question if it is unmarked, or marked by its owner's own wording, a color, a shape, or a note that resembles an observation.

**Why no fix is possible.** For each such file there is an identical one whose owner wants it published: `*` also marks a doubtful record, `nest` a behavior, a red cell a rarity, and a shape a legend.
The import sees only the bytes, so it treats both alike. To ask about one is to ask about every file with free text or a color, and an unmarked row leaves nothing to ask about.
The manual promises a question for the marks that it lists, and names these as unrecognized. `--dry-run` and the page's preview come before any publication.

**What is detected.** A color that hides a value, and a known mark in a text box, because neither has a public meaning.

**Test.** `known_issue_private_row_without_a_known_mark_is_published` is expected to fail. It covers text, not colors or shapes.
