# Other file systems, other users and copied directories

A tester, a model, ran real processes on disks and in directories that differ from a developer's. Each choice below passes that tester's reproduction (real processes).

| Problem | Choice | Rejected |
|---|---|---|
| With sectors of 16 KiB, direct reads failed with `EINVAL`, and a scrub called all records damaged. | `statx` gives the alignment. A read that is still refused goes through the cache. | Repeating every failed direct read through the cache: a cached page would hide a bad sector. |
| A share refuses the fsync of a directory, so an export failed after writing everything. | Outputs, cursors and key files ignore that refusal. The store does not, because `saved` promises durability. | |
| A share refuses `flock`, and the export blamed another export. | It fails before it writes, and names the lock and the path. | Continuing without the lock: two exports would interleave in one partial file or cursor, and exit with 0. |
| Root left files that the owner could not open. | Commands that create files in the data directory refuse root if the peer belongs to another user. `fs-err` adds the operation and the path to I/O errors. | Changing the owner of each new file, which every future file must remember. Dropping privileges, after which an import cannot read root's input. |
| Two running copies of a directory reported nothing. | Each copy supersedes the other's peer record without end. Four such conflicts over 20 s are reported, until 90 s pass without one. | Reporting the first conflict, which a restart with a clock that was set back also causes. Comparing machine IDs, which clones can share. |

In the simulator, both copies report the problem within 60 s in rings of 2, 6 and 20 peers.
