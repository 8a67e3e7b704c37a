# An export destroyed an unrelated `FILE.partial`

**Found by** the API tester, a model, on real processes. `export --output FILE` truncated that file and renamed it.

**Cause.** A partial file without a checkpoint was taken for that of an export which had been interrupted early.

**Fix.** An export always has its checkpoint or the checkpoint's temporary file beside its partial file. Without both, a partial file with content is refused. `FILE.next` of a cursor has no such check.

**Test.** `unrelated_partial_file_is_kept`.

**Cost.** To restart an export with other options, delete the partial file as well as the checkpoint.
