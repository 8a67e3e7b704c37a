# Giving a test network its archive

Every run on separate machines had started with empty stores, and its "returning" peers had been away for a minute. This entry has the loader that
replaced that. [full-stores.md](full-stores.md) has what it found. Times are from real processes on one-core AMD EPYC virtual machines unless they say arithmetic.

## What 100 machines x 10 peers x 1,000,000 records need

| Quantity | Arithmetic beforehand | Measured |
|---|---|---|
| Copies per record | 13.5 to 22 | 17 on 100 machines; 24 on 20, where many successors share a machine |
| Archive | 45 to 74 million records | 58 million gave 0.97 million per peer |
| Disk per machine | 5.5 GB | 550 B per copy: 4 to 7 GB, and up to 9.5 GB in the trial on 20 machines |
| Finding a machine's records | 20 minutes with ordinary signing | 240 to 476 s, beside the forming network |
| Storing them | 2 minutes | 98 to 194 s for 7.5 to 12.6 million copies |

An ID is the hash of the signed record, so nobody can generate the records of one range without generating all others.

| Option | Verdict |
|---|---|
| Write the archive through the API | Not tried. At 30 writes/s per machine it takes 5 hours. |
| Generate once, and copy each machine's part | Not built. It is 500 GB. |
| Vary a record until its hash falls into a chosen segment | Not built. A machine then tries as many candidates as the whole archive has. |
| Generate the address of every record once, and give each machine that table | Not built. It saves the scan, but is 116 MB to distribute and leaves a machine without digests of its own. |
| Several signatures per payload | Not built. It would save 40% of the scan, but 5% of a slice would compress to nothing. |
| **Every machine generates everything, with nonces from a table** | Chosen. A signature then costs two SHA-512 calls and one scalar product. The scan also yields a digest per address segment, which checks any disk. |

The stored records still pass through `verify_batch`, because nothing else constructs a `VerifiedRecord`. That costs about a third of the fill, and tests the signer.

## How the records get into a network

| Option | Verdict |
|---|---|
| Derive the keys from the seed, fill the stores, then let the peers join | Not built. The first peers take the whole ring and fetch it from the later ones. |
| Write `slice.state` and the contacts as well | Not built. The benchmark would copy the placement rules and two private formats, and test its own idea of them. |
| Load one peer at a time | Not built. The loaded ones would replicate to the others. |
| **Form the network empty, kill all peers, fill each slice, restart** | Chosen. Every state file is the peer's own. |

The restart looked like a harmless step of the set-up. It is a total outage with full stores, and the peer collapsed in it twice.

## A week-old disk and contacts

Editing the timestamps in the state files cannot work: a claim from before the network's founding is continued by nobody. So the first network really runs a week earlier, by
`--clock-offset-ms`. A quarter of its peers save their contacts, and the others are then replaced, which is cheap while the stores are empty. A return restores those contacts
and the slice state, and deletes 10,000 random records of the archive.

What this does not model:

- The peer was really away for 30 s, and left with a clean exit. Its log ends with tombstones instead of recent appends.
- The others' slices have not adapted to a week without it. A public peer keeps its address.
- Its files are partly in the page cache, and 1% of the missed records are recent, where a real week's would be.
- In a mass return, three peers in four remember neighbors that still exist, though behind NAT at old addresses.

## Inspections

The checker's inspection copies a disk to memory and verifies every signature, which by arithmetic takes 10 s and 470 MB per peer. With an archive, the store is
opened through a file system that discards writes. The recovered index is compared with the digests, and only the records of the load and the 10,000 that were deleted are read and verified.
So a damaged body of another record would go unnoticed, unless one of the random reads meets it.

## Mistakes

- The first trial allowed 170 s for the fill, and half of the machines were late. The staggered restart that followed found the first collapse.
- The benchmark kept 1 GB of freed memory after the fill, a quarter of the machine. It now returns it.
- A peer that had never joined has no `slice.state`, and that ended its machine's run. It happened to 2 of 750 replacements, whose tickets were about a second old. Why they did not join was not traced.
