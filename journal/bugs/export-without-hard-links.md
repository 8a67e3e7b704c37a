# `export --output` failed on a file system without hard links

**Found by** the second reads tester, a model. It was a regression from [the fix of resumed exports](resumed-export.md).

**Symptom.** On exFAT through FUSE, every export ran to its end, and then failed with `Operation not permitted`.

**Cause.** `persist_noclobber` in `tempfile` needs `RENAME_NOREPLACE` or hard links. `key export` had the same call.

**Fix.** Both call `rename_without_replacing`. After any error but `AlreadyExists`, it creates the output exclusively, and renames the finished file over that empty one.
Checking for the output before a plain rename would let two exports replace each other's file.

**Tests.** `output_is_created_but_not_replaced_without_hard_links` and `failed_rename_leaves_no_placeholder` inject the error, because a mount needs root.
With real processes on exfat-fuse, exports as `records` and `csv` exit with 0.

**Cost.** On such a file system, a crash between the two calls leaves an empty output beside the whole temporary file, and the user has to delete it.
A program that opens the empty file between them loses what it writes.
