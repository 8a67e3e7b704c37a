# A cursor overwrote an unrelated file, and raised the wrong error on a full disk

**Found by** reviews of the clients, by models.

**Symptom.** A cursor `FILE` replaced an existing `FILE.next`. Python's `Cursor.save` raised `OSError` instead of `LumenError`.

**Cause.** The update file was truncated unread, and `save` converted no errors.

**Fix.** Both clients refuse a `FILE.next` unless it is empty or starts like a cursor or with zeros, as an interrupted update does. `save` raises `disk_full` or `invalid_request`, and can be repeated.

**Limit.** Another cursor that is named `FILE.next` looks like an interrupted update.

**Tests.** `unrelated_file_at_the_update_path_is_kept`, `test_cursor_keeps_an_unrelated_file_at_its_update_path`, `test_cursor_reports_a_full_disk_and_can_be_saved_again`.

**Cost.** One short read per listing.
