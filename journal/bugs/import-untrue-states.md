# The page showed untrue states of an import

**Found by** the page tester, a model, on real peers.

| Symptom | Cause | Fix |
|---|---|---|
| An import stayed unfinished after its extended file was published. | Only the hash of all rows identified a repetition. | The hash of the first rows does too. After an edit elsewhere in the file, the user dismisses the entry. |
| Publish failed for a doubtful header, and left an unfinished import. | The preview had a note where the publication had a question. | The preview of an upload asks. |
| "No row is published", although an earlier attempt had published many. | The text described the file, and the entry one attempt. | The text names the attempt. |
| "Saving 0%" for 120 s after most machines stopped. | The timeout was chosen once per batch. | A waiting batch counts the machines every 20 s. |
| A repeated backup had all its records "saved" again. | Every record counted as new. | Own records count as published. All are still submitted. |

**Tests.** `tests/browser/test_import_repeats.py`, for all but the third row.

**Cost.** An import reports pending rows sooner when too few machines are reachable.
