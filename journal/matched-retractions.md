# Matched retractions

## Problem

The promise is that a retraction by another key has no effect, in any order of arrival. The [first design](retractions.md) kept that for the target's bytes, but not for the answers:
once the target is erased, nothing shows who its author was, so a miss returned every retraction. One cause gave five wrong answers.

Real processes, 14 peers with partial slices, one run before and two after. Another key signs 6 retractions for each of 500 IDs, before and after the author's, and 3,000 more for each of 3 IDs.

| Answer | Before | After |
|---|---|---|
| Reads of 100 IDs that never existed | 100 `withdrawn` | 100 `not_found` |
| Reads of 300 withdrawn records, which must name only the author's successor | 300 wrong | 0 wrong |
| `export --cursor` after 200 withdrawals | 7,200 false lines | 0 |
| `--from-manifest` | 7,200 false successors | 0 |
| Restore of a backup with 100 records | "11800 records restored", and the same wrong reads | "100 records restored", and the reads stay right |

## Options

All but the last were judged on paper.

| Option | Verdict |
|---|---|
| A proof in the retraction | Only the author knows the logarithm of the target's signature point `R`, so `R`, `S` and the challenge would prove authorship. But tying them to the ID takes the last two BLAKE3 blocks, which have up to 63 bytes of the payload. A zero-knowledge proof of the hash costs far more than a write. |
| Admit a retraction only after a read of its target | It fails in a partition, before a pending target, and for a backup whose targets are gone. An exception for backups is a way in for any key. |
| A local "matched" flag under one ID | Rounds compare IDs, so a new voter that has the unflagged copy never gets the flag. The quorum argument breaks, and a saved record can read as `not_found`. |
| Holders always add a second record | No ID ever changes, but every withdrawal costs two records in stores, listings and catch-ups. |
| **Two forms with one signature (chosen)** | The usual withdrawal is one record, with unchanged bytes. |

## The design

The peer that takes a retraction compares its target, author and timestamp with its own store. An author's peer always has the target, or an earlier retraction. Otherwise it stores the unmatched form,
which travels like any record. A store that has both it and a proof commits the matched form **before** it removes or drops the target. Every store derives the same bytes, so peers converge, and the quorum argument holds
with "the record or its matched retraction". Peers trust the matched form from each other, as they trust each other's ballots, and never from a client, except in the restore of an empty network.

- The two IDs are complements after the address. So the scan for leftover targets sees a pair without a disk read, and the sketch tags differ.
- A matched retraction proves later ones with the same target, author and timestamp, so an author can add a successor after the erasure.
- The quota never refuses the matched form, because the erasure waits for it.
- The second listing, by which an export had a quorum confirm each withdrawal, is deleted.

## Costs

Real processes on a tmpfs of a busy machine, old and new builds alternately. Time of the retractions over that of the writes:

| Case | Before | After |
|---|---|---|
| 300,000 records, 5 peers, 3 runs | 1.27, 1.31, 1.55 | 1.34, 1.47, 1.59 |
| CPU seconds of all peers for those retractions | 44.5, 48.1, 51.7 | 45.7, 48.4, 51.7 |
| 50,000 records, 12 peers, through the author's peer, 4 runs | 0.87 to 1.34 | 1.06 to 1.36 |
| The same through another peer | 0.92 to 1.17 | 0.87 to 1.20 |

The Python driver takes much of the time in the last two rows. A withdrawal through a peer without the target leaves two records of 137 or 169 B, and a returning peer can fetch both (arithmetic).
A round between agreeing peers still took one round trip and 394 B, against 375 B.

## Wrong guesses

- I first let the write result carry the ID of the unmatched form. The Python client, a test helper and a tester's script each compared it with their own hash. Results and reads now use the submitted ID.
- I let a listing omit a record for an unmatched retraction, and thought it rare that no store had matched the two yet. The tester, a model, healed a partition between their holders, and one listing had neither
  for 176 of 300 saved records. The reader now derives the matched form itself.
- I expected the deleted listing to explain why `--cursor` is slow after a mass withdrawal. For 300,000 it went only from 6.9 to 7.6 s to 6.3 to 6.8 s, against 2.2 s for the first export.

## What remains

- In a backup, the retraction of a record that is gone has the same bytes as a forgery. [A network without records trusts it](bugs/restored-network-forgets-withdrawals.md). In any other, the read is `not_found`, and a cursor does not list it. The retraction still withdraws the record if an older backup brings it.
- A second retraction, published through a peer without a proof, can be missing from a `withdrawn` until it meets the first at the holders.
- Foreign retractions still take space, also in backups, as any record of a member does.

## Checks

The simulator's seeds with retractions now add 18 foreign ones of absent, live and withdrawn IDs. The checker fails a read that names one, and a disk that has one in the matched form. Only the matched form counts as a copy of its target.

140 new seeds ran on two builds, and 139 passed. In 1000000069, pending writes stayed on 3 machines in a minority with 12% packet loss; the cause was not traced.

Two planted bugs (a submission is never compared, and the author is ignored) each failed the first seed. With the reader's derivation disabled, the tester's script found 1 wrong listing in 1,568, and with it none in 1,878.
