"""The cursor of an incremental listing, in the file format of `lumen export --cursor`."""

import bisect
import fcntl
import json
import mmap
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from blake3 import blake3

from .errors import LumenError
from .selection import Selection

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

    def get_range(self, start_index: int, end_index: int) -> memoryview:
        """Returns the concatenated IDs from `start_index` to before `end_index`."""
        return self._content[start_index * ID_BYTES : end_index * ID_BYTES]


class Cursor:
    """The records that earlier listings have returned. The file at `path` need not exist yet.

    The file changes only in `save`. Call that once the listed records are stored.
    """

    def __init__(self, path: str | Path) -> None:
        self.path = Path(path).expanduser().resolve()
        self._selection_fields: dict[str, Any] | None = None
        self._new_ids: set[bytes] = set()

    def start_listing(self, selection: Selection) -> IdList:
        """Returns the saved IDs, and discards those that were added since."""
        self._selection_fields = selection.build_cursor_fields()
        self._new_ids = set()
        return self._read_ids()

    def add_id(self, record_id: str) -> None:
        """Adds a record that the caller has received."""
        self._new_ids.add(bytes.fromhex(record_id[: 2 * ID_BYTES]))

    def save(self) -> None:
        """Makes later listings omit the records of the latest one. The update is atomic."""
        if self._selection_fields is None:
            raise LumenError("invalid_request", "the cursor was not used in a listing")
        update_path = self.path.with_name(f"{self.path.name}.next")
        with update_path.open("ab") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                # Until the lock is taken, another export can rename the opened file to the cursor.
                is_locked = os.path.samestat(os.fstat(file.fileno()), update_path.stat())
            except (BlockingIOError, FileNotFoundError):
                is_locked = False
            if not is_locked:
                raise self._build_error("another export is using it")
            file.truncate(0)
            hasher = blake3()
            for part in self._encode_content():
                hasher.update(part)
                file.write(part)
            file.write(hasher.digest())
            file.flush()
            os.fsync(file.fileno())
            update_path.replace(self.path)
        directory = os.open(self.path.parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)
        self._new_ids = set()

    def _encode_content(self) -> Iterator[bytes | memoryview]:
        yield FORMAT_LINE + json.dumps(self._selection_fields).encode() + b"\n"
        old_ids, start_index = self._read_ids(), 0
        for new_id in sorted(self._new_ids):
            end_index = bisect.bisect_left(old_ids, new_id, start_index)
            yield old_ids.get_range(start_index, end_index)
            yield new_id
            start_index = end_index + (old_ids[end_index] == new_id)
        yield old_ids.get_range(start_index, len(old_ids))

    def _read_ids(self) -> IdList:
        try:
            file = self.path.open("rb")
        except FileNotFoundError:
            if not self.path.parent.is_dir():
                raise self._build_error("its directory does not exist") from None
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

    def _build_error(self, cause: str) -> LumenError:
        return LumenError("invalid_request", f"cannot use the cursor {self.path}: {cause}")
