"""The IDs that listings have returned without a save of their cursor: `FILE.unsaved`."""

import errno
import fcntl
import os
from pathlib import Path

# It has the size of an ID.
HEADER = b"lumen-unsaved 1\n"


class UnsavedIdFile:
    """The locked file at `path`. `close` removes it if it has no ID."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._file = path.open("a+b", buffering=0)
        try:
            # A save releases the lock of the cursor before it has cleared this file.
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if not os.path.samestat(os.fstat(self._file.fileno()), path.stat()):
                raise BlockingIOError(f"another export has replaced {path}")
            header = os.pread(self._file.fileno(), len(HEADER), 0)
            # A power failure can leave the first append zeroed.
            if not HEADER.startswith(header) and any(header):
                raise FileExistsError(f"it would overwrite {path}; move that file")
            # The caller of an interrupted append has received none of its records.
            self._file.truncate(self._get_size() // len(HEADER) * len(HEADER))
        except BaseException:
            self._file.close()
            raise

    def read_ids(self) -> set[bytes]:
        """Returns the ID prefixes."""
        self._file.seek(0)
        content, size = self._file.readall(), len(HEADER)
        return {content[offset : offset + size] for offset in range(size, len(content), size)}

    def append_ids(self, prefixes: list[bytes]) -> None:
        """Returns once `prefixes` are durable."""
        with open(self._file.fileno(), "ab", closefd=False) as output:
            output.write(b"".join(prefixes if self._get_size() else [HEADER, *prefixes]))
        os.fsync(self._file.fileno())
        sync_directory(self._path.parent)

    def clear(self) -> None:
        """Removes all IDs."""
        self._file.truncate(0)

    def close(self) -> None:
        """Releases the lock."""
        with self._file:
            if self._get_size() <= len(HEADER):
                self._path.unlink()
            # A forked process may share the lock.
            fcntl.flock(self._file, fcntl.LOCK_UN)

    def _get_size(self) -> int:
        return os.fstat(self._file.fileno()).st_size


def sync_directory(path: Path) -> None:
    """Makes the names in the directory `path` durable."""
    directory = os.open(path, os.O_RDONLY)
    try:
        os.fsync(directory)
    except OSError as error:
        # Some network shares cannot sync a directory, and have no other way to do so.
        if error.errno not in (errno.EINVAL, errno.ENOTSUP):
            raise
    finally:
        os.close(directory)
