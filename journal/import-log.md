# Remembering imports

## Problem

A page published 300,000 rows, its tab was closed and the peer restarted. 77,683 rows were published, and the page said "every
write is saved". That was true of the outbox. Nothing knew that more rows had been meant: the import's state was in the tab, in a
task of the old process, or in a command's terminal.

## Who knows that an import is running

`lumen import` is a process of its own, so the peer must learn that it has died. The rejected options were reasoned about, not built.

| Option | Verdict |
|---|---|
| The importer writes the state file, and the peer reads it | The status would read the disk, which it must not do while the disk stalls. Pending turning to saved needs the peer to write too, so there would be two writers. |
| Heartbeats with a timeout | For the length of the timeout a killed import looks alive, and a busy host makes a live one look dead. |
| The peer probes `import-lock` | Exact, but the lock is taken only after validation, and a probe can make the next import's `try_lock` fail. |
| The start request's response stays open | Chosen. The kernel closes the connection with the process, so there is no timer. An import from the page is a client of its own peer and takes the same path. |

The entry is durable before validation, because a restart in those seconds publishes nothing and must not look like success. The plan is
durable before the first record, so "no row is published" is never false.

The first version opened the data directory without its lock, which is read-only. Every import then failed with "cannot record the
import", and 20 process tests showed it.

## Bounds instead of counts

- The published count is a lower bound. A batch is on disk before its response, which waits for the save, and 4 batches are in flight. An exact count
  needs an fsync per batch before it is stored, or the difference of the own record count, which any concurrent `put` makes wrong. The preview
  of the repeated import has the exact count.
- The pending count is an upper bound: the smallest length of the outbox since the import ended. Keeping the IDs would take 16 bytes per row.
  The bound never rises, so a saved import does not turn pending again with a later write.

## When the problem ends

Matching by file name would let `tue/list.csv` clear the interrupted `mon/list.csv`. An entry is continued by an import whose rows have the same
hash, from either interface. One that had no rows yet is matched by name and size. An edited file therefore does not clear the problem; the user dismisses it.

The peer does not resume by itself. That needs a named copy of the upload on disk, with any private columns that the user chose to drop.
