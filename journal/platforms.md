# Windows, macOS and ARM

The peers are volunteers' laptops and home servers, but lumen compiled only for Unix and had run only on x86-64 Linux. No Windows, macOS or ARM
machine was available. So each assumption was checked against a document or a library's source, and the builds ran under Wine 8 and QEMU 7.2.
Wine maps files to Linux's, so its runs say nothing about durability.

The differences are in `lumen_store::platform` (files) and `lumen::platform` (processes, services and power).

## Files

"Excerpt" marks a source that was read only as a quotation elsewhere, and "memory" one that was not looked up.

| Fact | Source | Consequence |
|---|---|---|
| Windows flushes a directory through a handle that has `FILE_ADD_FILE` or `FILE_ADD_SUBDIRECTORY`. | MS-SMB2 on flush requests (excerpt). `NtFlushBuffersFileEx` excludes directories only from its data-only mode. The page of `FlushFileBuffers` names `GENERIC_WRITE` and no directories. | `sync_directory` flushes, instead of doing nothing as many ports do. It asks for the second right, which users have in `C:\` (memory). This is the first thing to check on real Windows. |
| Windows locks are mandatory, also against a second handle of the same process. A range beyond the end may be locked. | `LockFileEx` | The standard library locks the whole file, so no command could have read `pid` or `api-address`. lumen locks one byte at offset 2^62. |
| `flock` on an SMB mount is mandatory too. | flock(2) (excerpt) | An export reads its locked files through the locked descriptor. Not run on a share. |
| Windows may release a dead process's locks late. | `LockFileEx` | A restart can then fail with "another process uses the data directory". |
| Rust's `rename` replaces an open file through `FileRenameInfoEx`. `tempfile`'s `persist` only calls `MoveFileExW`. | Their sources | `persist_file`. That call needs NTFS and Windows 10 (memory). Wine 8 lacks it, and there a resumed export failed to replace its open partial file, as it would on a USB stick. On Windows it now renames that file away first. |
| Virus scanners keep new files open briefly. | Memory | A refused rename or removal is repeated for 2 s. |
| A handle for appending lacks `FILE_WRITE_DATA`, which truncation needs. | Rust's source; `SetEndOfFile` | `truncate_appended_file` opens a second handle. Exports, cursors and two import files would have failed. |
| A file that takes a name within 15 s of its removal inherits the old creation time. | Microsoft KB 172190 (excerpt) | The import stamp has no creation time on Windows. Otherwise it would be invalid, and imports would search the ring. Open: Windows lets programs set the change time, so a backup that is restored over an unchanged stamp may leave it valid. |
| A new file inherits its directory's access list, which outside the profile includes all users. | Memory | Each file and directory is created with a protected list. Changing the list of an existing directory was rejected: for `--data-dir D:\` it would change the whole disk. |
| `SetEndOfFile` sets the physical size. | `SetEndOfFile` | The reserve is a plain extension. In a compressed directory it probably reserves nothing. |
| A file that is open without `FILE_SHARE_DELETE` cannot be removed. | Seen under Wine | That replaces the lock on the directory. |
| `GetDiskFreeSpaceExW` gives the caller's free space. | `fs4`'s source | Used as it is. |
| `F_PREALLOCATE` adds its length to the file's space. rustix passes the whole length, and then truncates to it. | fcntl(2) of macOS (excerpt); rustix's source | Each growth of the reserve took its whole size again. `fs4` does the same for a growing file, so lumen calls `fcntl`. |
| `F_FULLFSYNC` fails with `ENOTSUP` on SMB. | Go's `os` package, for its issue 64215 | That error alone falls back to `fsync`. |
| On macOS, opening `/dev/fd/N` duplicates the descriptor, with its offset. | fd(4) (excerpt) | An upload's readers would have shared one offset, at the end of the file. It is a named temporary file there, which a killed peer leaves in the user's `TMPDIR`. Windows deletes it with its last handle. |

## Processes

| Fact | Source | Consequence |
|---|---|---|
| The machine ID is `MachineGuid` on Windows and `gethostuuid` on macOS. | `machine-uid`'s source | Both are UUIDs, which the check accepts. Windows and Linux on one computer count as two machines. |
| The monotonic clock counts a suspend on Windows, and not on macOS or Linux. | Rust's `Instant`; Microsoft on `QueryPerformanceCounter` (excerpt) | No change: [suspend](suspend.md) detection adds the gap of the monotonic clock to the jump of the wall clock. On Windows, a suspend looks like SIGSTOP. |
| When the console closes, Windows ends the process once the handler returns. tokio's handler never does. | tokio's source | The shutdown has the system's few seconds. A logoff ends a detached peer like a crash, which loses nothing. |
| Windows has no SIGTERM, and console events need a shared console. Other users can only read a pipe with the default access list. | `CreateNamedPipe` (excerpt) | A connection to an inbound pipe requests the shutdown. An API endpoint would have given that power to every holder of the token, and would not work during a start. |
| A child inherits every inheritable handle. | Rust's source | `lumen cluster up \| cat` would wait for the peers, so the standard streams are made uninheritable first. |
| The data directory is in `%LOCALAPPDATA%`. | Seen under Wine | It does not roam, so no peer key is copied to a second machine. |

## Service

| Library | Finding in its source | Use |
|---|---|---|
| `service-manager` 0.11 | No user services on Windows. It does not quote `ExecStart`, and gives launchd no log file. | Linux and macOS. lumen quotes the words, and a hidden `service launch` opens the log. |
| `auto-launch` 0.6 | On macOS it links Apple's frameworks, which Zig lacks. It does not check the `Run` key's limit of 260 characters. | Windows. `service launch` detaches the peer, so that no console window stays open. Nothing restarts it after a crash. |

## Background work

Lowering the whole process would slow the catch-up and requests. Snapshots and compaction hold the writer's lock, so at a low priority they would stall writes.
That leaves the scrub, which is the only steady load. Its reading and hashing, which take no lock of the store, run on a thread of their own for each step,
because an unprivileged thread cannot raise its priority again. The look-ups in the catalog stay at the normal priority.

| System | Priority | Battery |
|---|---|---|
| Linux | Nice 10, from which the best-effort I/O level 6 follows (ionice(1)) | A system battery in `/sys/class/power_supply` is discharging |
| macOS | `QOS_CLASS_UTILITY` | `pmset -g ps` |
| Windows | `THREAD_MODE_BACKGROUND_BEGIN` | `GetSystemPowerStatus` |

- The idle classes were rejected by reasoning, not by measurement. All threads share one allocator arena, and a direct read holds the inode's lock, which an append needs.
- A nice value ranks threads only within one autogroup or CPU cgroup, and only some I/O schedulers use priorities. The gain for other programs was not measured.
- `strace` of a real peer showed the scrub's `setpriority` call. Wine 8 refuses the background mode, so there the scrub kept its priority. No battery was available: the pause is tested in the simulator, and the detection on a mock `/sys`.
- `starship-battery` links IOKit, so it has the same obstacle as `auto-launch`.

## Builds

Zig links both Linux targets against glibc 2.17, and macOS without Apple's SDK. musl would also run anywhere, but replaces the allocator that the
[memory figures](catch-up-memory.md) rest on; it was not built. `memcpy` and its relatives still come from the system's glibc.

- Both Linux binaries joined one ring and reached 60,002 records with the libraries of glibc 2.17, that of AArch64 on an emulated Cortex-A53 (once, by hand, on a current kernel).
  In the same run, the Windows peer had a data directory of over 280 characters, imported an upload, exported CSV and Parquet, and left no temporary file after a kill.
- With one build directory for all targets, each build invalidated the macros and build scripts of the previous one, so each target now has its own. A cold run of `scripts/test-platforms` takes 84 CPU-minutes.
- A type check of the Windows target takes 13 CPU-minutes in the `dev` profile, which optimizes macros, and 4.6 with `--release` and `CFLAGS=-O0` (one cold run each).
- Rust 1.96 warned that AArch64's carryless multiplication was not inlined into the sketch decoder. A wrapper with the target feature removes the warning; there was no processor to time it on.
- One test of the sharded index takes 195 s under QEMU, while all unit tests of the store take 2 s under Wine. I suspected pointer authentication, and then Zig's `memcpy`. It was neither: 87% of the samples are in QEMU's own code.
