"""The cursor of an incremental listing, in the file format of `lumen export --cursor`."""

import bisect
import contextlib
import errno
import fcntl
import json
import mmap
import os
import weakref
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

from blake3 import blake3

from .errors import LumenError
from .selection import Selection
from .unsaved_ids import UnsavedIdFile, sync_directory

FORMAT_LINE = b"lumen-cursor 1\n"
ID_BYTES = 16
CHECKSUM_BYTES = 32


class IdList:
    """Ascending ID prefixes, which are concatenated in `content`."""

    def __init__(self, content: bytes | memoryview) -> None:
        self._content = memoryview(content)

    def __len__(self) -> int:
        return len(self._content) // ID_BYTES

    def __getitem__(self, index: int) -> bytes:
        return bytes(self.get_range(index, index + 1))

    def __contains__(self, prefix: bytes) -> bool:
        return self[bisect.bisect_left(self, prefix)] == prefix

    def get_range(self, start_index: int, end_index: int) -> memoryview:
        """Returns the concatenated IDs from `start_index` to before `end_index`."""
        return self._content[start_index * ID_BYTES : end_index * ID_BYTES]


class Cursor:
    """The records that earlier listings have returned. The file at `path` need not exist yet.

    The file changes only in `save`. Call that once the listed records are stored.
    A listing locks the cursor until it raises, or until `save`, `close` or the deletion of this
    object.
    """

    def __init__(self, path: str | Path) -> None:
        self.path = Path(path).expanduser().resolve()
        self._selection_fields: dict[str, Any] | None = None
        self._new_ids: set[bytes] = set()
        self._saved_ids = IdList(b"")
        self._unsaved_ids: set[bytes] = set()
        self._unsaved_path = self.path.with_name(f"{self.path.name}.unsaved")
        self._update_path = self.path.with_name(f"{self.path.name}.next")
        self._lock: tuple[BinaryIO, Callable[[], object]] | None = None

    def start_listing(self, selection: Selection) -> IdList:
        """Returns the saved IDs, and discards those that were added since."""
        self._new_ids = set()
        try:
            self._acquire_lock()
            self._selection_fields = selection.build_cursor_fields()
            self._saved_ids = self._read_ids()
            with self._open_unsaved_file() as file:
                if prefixes := sorted(self._read_interrupted_update() - file.read_ids()):
                    file.append_ids(prefixes)
                self._unsaved_ids = file.read_ids()
            return self._saved_ids
        except BaseException:
            self.close()
            raise

    def was_id_returned(self, record_id: str) -> bool:
        """Returns whether a listing before the latest one may have returned `record_id`."""
        prefix = _get_prefix(record_id)
        return prefix in self._unsaved_ids or prefix in self._saved_ids

    def add_unsaved_ids(self, record_ids: Iterable[str]) -> None:
        """Durably notes records before the caller gets them, who may store them and not `save`."""
        prefixes = [it for it in map(_get_prefix, record_ids) if it not in self._unsaved_ids]
        if prefixes:
            self._acquire_lock()
            with self._open_unsaved_file() as file:
                file.append_ids(prefixes)

    def add_id(self, record_id: str) -> None:
        """Adds a record that the caller has received."""
        # A listing can continue after `save` has released the lock.
        self._acquire_lock()
        self._new_ids.add(_get_prefix(record_id))

    def save(self) -> None:
        """Makes later listings omit the records of the latest one. The update is atomic."""
        if self._selection_fields is None:
            raise LumenError("invalid_request", "the cursor was not used in a listing")
        self._acquire_lock()
        with self._open_unsaved_file() as file:
            old_ids = self._read_ids()
            is_saved = all(it in old_ids for it in file.read_ids() - self._new_ids)
            self._replace_file()
            if is_saved:
                file.clear()

    @contextlib.contextmanager
    def _open_unsaved_file(self) -> Iterator[UnsavedIdFile]:
        """Converts the `OSError`s of its block too."""
        try:
            with contextlib.closing(UnsavedIdFile(self._unsaved_path)) as file:
                yield file
        except OSError as error:
            raise self._convert_os_error(error) from error

    def _replace_file(self) -> None:
        file = self._acquire_lock()
        file.truncate(0)
        hasher = blake3()
        # A failed write must leave nothing in the buffer of `file`, which stays open.
        with open(file.fileno(), "ab", closefd=False) as output:
            for part in self._encode_content():
                hasher.update(part)
                output.write(part)
            output.write(hasher.digest())
        os.fsync(file.fileno())
        self._update_path.replace(self.path)
        self.close()
        sync_directory(self.path.parent)

    def close(self) -> None:
        """Releases the lock, and discards the IDs that are not saved."""
        self._new_ids = set()
        self.release_lock()

    def release_lock(self) -> None:
        """Lets other listings use the file. `save` can still add the received records."""
        if self._lock is not None:
            (_, close_file), self._lock = self._lock, None
            close_file()

    def _acquire_lock(self) -> BinaryIO:
        """Returns the locked file that will replace the cursor."""
        if self._lock is None:
            if not self.path.parent.is_dir():
                raise self._build_error("its directory does not exist")
            try:
                file = self._update_path.open("a+b")
            except OSError as error:
                raise self._convert_os_error(error) from error
            close_file = weakref.finalize(self, _close_locked_file, file, os.getpid())
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                # Until the lock is taken, another export can rename the opened file to the cursor.
                is_locked = os.path.samestat(os.fstat(file.fileno()), self._update_path.stat())
            except (BlockingIOError, FileNotFoundError):
                is_locked = False
            except OSError as error:
                close_file()
                raise self._build_error(f"failed to lock {self._update_path}: {error}") from error
            if not is_locked:
                close_file()
                raise self._build_error("another export or unsaved Cursor is using it")
            prefix = os.pread(file.fileno(), len(FORMAT_LINE), 0)
            # A power failure can leave an interrupted update zeroed.
            if not FORMAT_LINE.startswith(prefix) and any(prefix):
                close_file()
                raise self._build_error(f"it would overwrite {self._update_path}; move that file")
            self._lock = file, close_file
        return self._lock[0]

    def _encode_content(self) -> Iterator[bytes | memoryview]:
        yield FORMAT_LINE + json.dumps(self._selection_fields).encode() + b"\n"
        old_ids, start_index = self._read_ids(), 0
        for new_id in sorted(self._new_ids):
            end_index = bisect.bisect_left(old_ids, new_id, start_index)
            yield old_ids.get_range(start_index, end_index)
            yield new_id
            start_index = end_index + (old_ids[end_index] == new_id)
        yield old_ids.get_range(start_index, len(old_ids))

    def _read_interrupted_update(self) -> set[bytes]:
        """Returns the new IDs of a whole update, which release 0.3.0 has noted nowhere else."""
        try:
            ids = self._read_file(self._update_path)
        except LumenError:
            return set()
        return {it for it in map(ids.__getitem__, range(len(ids))) if it not in self._saved_ids}

    def _read_ids(self) -> IdList:
        return self._read_file(self.path)

    def _read_file(self, path: Path) -> IdList:
        try:
            file = path.open("rb")
        except FileNotFoundError:
            return IdList(b"")
        with file:
            if file.read(len(FORMAT_LINE)) != FORMAT_LINE:
                raise self._build_error("it is not a cursor of version 1")
            selection_line = file.readline()
            content = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        if blake3(content[:-CHECKSUM_BYTES]).digest() != content[-CHECKSUM_BYTES:]:
            raise self._build_error("it is damaged; restore it, or delete it to list all records")
        if json.loads(selection_line) != self._selection_fields:
            raise self._build_error(f"it belongs to the listing {selection_line.decode().strip()}")
        return IdList(content[len(FORMAT_LINE) + len(selection_line) : -CHECKSUM_BYTES])

    def _convert_os_error(self, error: OSError) -> LumenError:
        is_disk_full = error.errno in (errno.ENOSPC, errno.EDQUOT)
        return self._build_error(str(error), "disk_full" if is_disk_full else "invalid_request")

    def _build_error(self, cause: str, code: str = "invalid_request") -> LumenError:
        return LumenError(code, f"cannot use the cursor {self.path}: {cause}")


def _get_prefix(record_id: str) -> bytes:
    return bytes.fromhex(record_id[: 2 * ID_BYTES])


def _close_locked_file(file: BinaryIO, owner_process_id: int) -> None:
    """Forked processes share the lock, so its owner must release it, and they must not."""
    # Closing flushes the buffer, which must happen under the lock.
    descriptor = os.dup(file.fileno())
    try:
        file.close()
    finally:
        if os.getpid() == owner_process_id:
            # A file system without locks refuses this too.
            with contextlib.suppress(OSError):
                fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)
