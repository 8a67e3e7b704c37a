# `import --format backup` exits with 2 (no bug)

The format of both kinds of backup is `records`, and the content selects it.

**Tried and undone.** An alias `backup`. But `--format records` also accepts a file of 0 bytes, so a failed backup would have been restored with exit code 0.
