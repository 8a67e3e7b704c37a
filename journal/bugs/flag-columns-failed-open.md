# Flag columns failed open

**Found by** the importer tester, a model.

**Symptom.** With both privacy options set to `drop`, a row was published under `Hide until` with a date, `Sensitive site` = `yes (roost)`, `publish` = `no (nest)`, `visit/publish` = `no` and a JSON `embargo` object.

**Cause.** Two of the roles marked a row only for an exact boolean, a name counted only if all its words were known, and nested values were judged without their parent.

**Fix.** Under the name of a flag, a row is public only if its value is blank or a known permission. A name is also classified after each group prefix, and the members of an object inherit its role.

Making every private name a flag, as the tester proposed, would drop each row with a `private_location`, although only that value is private. So coordinates under such a name stay a private value.
`published` and `visible` keep needing a negation, because they often hold a year or describe a nest.

An explicit mark in the file's name, such as `do not publish`, now marks all rows. A mark in a wording, color or shape of the author's own remains unknown to the import.

**Tests.** `flag_makes_its_row_private_unless_it_is_a_known_permission`, `explicit_mark_in_the_name_of_the_file_makes_every_row_private`.

**Cost.** A question for free text under a name such as `secret site`, `share` or `permission`.
