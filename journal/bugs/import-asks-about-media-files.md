# A new photo or recording in a ZIP archive stopped `--replace`

**Found by** the second import tester, a model, on real processes.

**Symptom.** Each new `.webp`, `.m4a`, `.ogg`, `.avi`, `.CR2` or `Thumbs.db` caused a question about unread tables. Its advice, a `--table` for each file, is refused for a ZIP archive.

**Cause.** The list of media formats was short, and the advice was written for workbooks.

**Fix.** The list has the common formats. Listing the formats of tables instead was rejected, because a gap would withdraw records. The question now advises to move the rows to a table that is read.

**Test.** `new_media_file_in_an_archive_causes_no_question` and `question_about_an_unread_file_of_an_archive_has_a_remedy_that_keeps_the_rows`.

**Cost.** A new file in any other format, such as GPX, still asks once.
