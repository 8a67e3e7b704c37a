# `key import` could not replace a damaged key file

**Found by** the operator tester, a model.

**Symptom.** With both copies in `author-key.state` damaged, the peer did not start, and `lumen key import` failed with the same error. That is the case for which the exported key exists.

**Cause.** The command reads the previous key to keep a backup of it, and passed on every error of that read.

**Fix.** A damaged file is kept byte for byte as `damaged-author-*.bin`, because it may hold most of another key, and is then replaced. An I/O error or an unknown
format version still stops the command: neither shows that the file is damaged.

**Test.** `key_import_replaces_and_keeps_a_damaged_key_file`.

**Cost.** None.
