"""A synchronous client of the HTTP API."""

import contextlib
import fcntl
import functools
import itertools
import json
import os
import re
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import httpx

from .cursor import Cursor, IdList
from .errors import LumenError, WithdrawnError
from .record import (
    RETRACTION_VERSION,
    Record,
    decode_record_stream,
    decode_retraction,
    encode_record_stream,
)
from .ring_walk import walk_ring
from .selection import Filter, Parameters, Selection, list_texts

if TYPE_CHECKING:
    import pyarrow

BATCH_BYTES = 2 << 20
RECORD_STREAM_MEDIA_TYPE = "application/vnd.lumen.record-stream"
PARQUET_MEDIA_TYPE = "application/vnd.apache.parquet"
# The timeout of a request, in addition to the time that the peer waits for a save.
REQUEST_TIMEOUT_S = 60.0
MAX_OVERLOAD_RETRY_COUNT = 60
OVERLOAD_RETRY_INTERVAL_S = 1.0


@dataclass(frozen=True)
class Replica:
    """A peer that acknowledged a write."""

    peer_id: str
    machine_id: str


@dataclass(frozen=True)
class WriteResult:
    """The state of one write. The peer retries a pending one; a refused one has an `error`.

    A pending write with 3 `replicas` is on 4 machines, and waits only for a quorum of its voters.
    """

    id: str
    status: Literal["saved", "pending", "refused", "lost"]
    replicas: tuple[Replica, ...]
    error: LumenError | None


@dataclass
class ListingReport:
    """What a listing has found beside its records."""

    # For each filtered field, the records in the scope that have no usable value.
    missing_counts: Counter[str] = field(default_factory=Counter)
    # The retractions of the records of earlier listings with the cursor, saved or not.
    retractions: list[Record] = field(default_factory=list)


class Client:
    """A client of the peer at `address` (`IP:PORT`). Failed requests raise `LumenError`."""

    def __init__(self, address: str, token: str) -> None:
        self._create_http_client = functools.partial(
            httpx.Client,
            base_url=f"http://{address}",
            headers={"Authorization": f"Bearer {token}"},
            # A proxy from the environment would receive the token.
            trust_env=False,
        )
        self._http, self._process_id = self._create_http_client(), os.getpid()

    @classmethod
    def from_data_directory(cls, data_directory: str | Path) -> "Client":
        """Creates a client of the peer that now runs in `data_directory`."""
        directory = Path(data_directory).expanduser()
        address = _read_locked_file(directory / "api-address")
        if address is None:
            raise LumenError("connection_failed", f"no peer is running in {directory}")
        return cls(address, (directory / "api-token").read_text().strip())

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections."""
        self._http.close()

    def get_status(self) -> dict[str, Any]:
        """Returns the fields of `GET /v1/status`."""
        response = self._send_request("GET", "/v1/status")
        with _convert_parse_errors():
            return dict(response.json())

    def recover_ring(
        self, *, dry_run: bool = False, force: bool = False, timeout_s: float = 3600.0
    ) -> dict[str, Any]:
        """Restarts every range without a quorum, and returns the fields of `POST /v1/recover`.

        Records that only the missing voters have are absent until one of them returns. Without
        `force`, raises `partition_suspected` if most remembered voters are unreachable.
        """
        parameters = {"dry_run": dry_run, "force": force}
        response = self._send_request("POST", "/v1/recover", parameters, timeout_s=timeout_s)
        with _convert_parse_errors():
            return dict(response.json())

    def write_record(self, record: Record, timeout_s: float = 30.0) -> WriteResult:
        """Submits `record` and waits up to `timeout_s` for the save. Repeating it is harmless."""
        return self.write_records([record], timeout_s)[0]

    def write_records(
        self, records: Iterable[Record], timeout_s: float = 30.0
    ) -> list[WriteResult]:
        """Returns one result per record, in order. `timeout_s` applies to each batch of 2 MiB."""
        results: list[WriteResult] = []
        for batch in _split_into_batches(records):
            response = self._send_request(
                "POST",
                "/v1/records/batch",
                {"timeout_ms": round(timeout_s * 1000)},
                encode_record_stream(batch),
                REQUEST_TIMEOUT_S + timeout_s,
            )
            with _convert_parse_errors():
                # Unlike `str`, `bytes` does not split at U+2028, which JSON leaves unescaped.
                for record, line in zip(batch, response.content.splitlines(), strict=True):
                    results.append(_parse_write_result(json.loads(line)))
                    if results[-1].id != record.id:
                        raise ValueError(f"expected result {record.id}, got {results[-1].id}")
        return results

    def withdraw_records(
        self, ids: Iterable[str] = (), *, dataset: str | None = None, timeout_s: float = 3600.0
    ) -> dict[str, int]:
        """Withdraws records of the peer's key, and returns the fields of `POST /v1/withdrawals`.

        Copies that others have exported stay. For another key, write `AuthorKey.sign_retraction`.
        """
        record_ids = [ids] if isinstance(ids, str) else list(ids)
        body = json.dumps({"ids": record_ids, "dataset": dataset}).encode()
        response = self._send_request("POST", "/v1/withdrawals", None, body, timeout_s)
        with _convert_parse_errors():
            return dict(response.json())

    def get_write_result(self, record_id: str) -> WriteResult | None:
        """Returns the state of an earlier write, or `None` if this peer never took the record."""
        response = self._get_by_id("/v1/writes", record_id)
        with _convert_parse_errors():
            return None if response is None else _parse_write_result(response.json())

    def read_record(self, record_id: str) -> Record | None:
        """Returns `None` for a confirmed absence. An unconfirmed one raises `unavailable`.

        Raises `WithdrawnError` if the record was withdrawn. If no quorum could be asked about that,
        the record's `is_confirmed` is false.
        """
        try:
            response = self._get_by_id("/v1/records", record_id)
        except WithdrawnError as error:
            if {retraction.target for retraction in error.retractions} != {record_id.lower()}:
                message = f"expected retractions of record {record_id}"
                raise LumenError("invalid_response", message) from None
            raise
        if response is None:
            return None
        is_confirmed = response.headers.get("lumen-confirmed") == "true"
        record = Record(response.content, is_confirmed=is_confirmed)
        if record.id != record_id.lower():
            raise LumenError("invalid_response", f"expected record {record_id}, got {record.id}")
        return record

    def list_records(
        self,
        *,
        since_us: int | None = None,
        until_us: int | None = None,
        author: str | None = None,
        filter: Filter | None = None,
        cursor: Cursor | None = None,
        report: ListingReport | None = None,
    ) -> Iterator[Record]:
        """Yields the network's records with timestamps in `[since_us, until_us)`, in ID order.

        `author` is a public key or `"me"`. The records in `cursor` are omitted, and each new one is
        added to it when the caller asks for the next. `report` gets the other results.

        Raises `IncompleteListingError` after the last record if any range was uncovered.
        """
        with _use_cursor(cursor):
            selection = self._build_selection(since_us, until_us, author, filter)
            for page in self._list_pages(selection, cursor, report, RECORD_STREAM_MEDIA_TYPE, {}):
                records = list(decode_record_stream(page))
                if cursor is not None:
                    cursor.add_unsaved_ids(it.id for it in records if it.target is None)
                for record in records:
                    if record.target is not None:
                        _add_retraction(record, cursor, report)
                        continue
                    yield record
                    if cursor is not None:
                        cursor.add_id(record.id)

    def read_table(
        self,
        columns: str | Sequence[str] | None = None,
        *,
        since_us: int | None = None,
        until_us: int | None = None,
        author: str | None = None,
        filter: Filter | None = None,
        cursor: Cursor | None = None,
        report: ListingReport | None = None,
    ) -> "pyarrow.Table":
        """Returns the records of `list_records` as the table of a Parquet export. Needs `pyarrow`.

        A column is `FIELD` or `FIELD:TYPE`. `columns` is a sequence of them, or one string in the
        syntax of `--columns`. Only the peer verifies the signatures.

        Raises `IncompleteListingError` if any range was uncovered, and adds nothing to `cursor`.
        """
        with _use_cursor(cursor):
            from .table import Page, join_pages

            selection = self._build_selection(since_us, until_us, author, filter)
            names = None if columns is None else list_texts("columns", columns)
            if names is not None and not isinstance(columns, str):
                names = [name.replace(",", "\\,") for name in names]
            layout: Parameters = {"columns": names, "text_copies": "true"}
            contents = self._list_pages(selection, cursor, report, PARQUET_MEDIA_TYPE, layout)
            pages = [Page(content) for content in contents]
            table = join_pages(pages)
            with _convert_parse_errors():
                retractions = [decode_retraction(it) for page in pages for it in page.retractions]
            for retraction in retractions:
                _add_retraction(retraction, cursor, report)
            if cursor is not None:
                record_ids = table["record_id"].to_pylist()
                cursor.add_unsaved_ids(record_ids)
                for record_id in record_ids:
                    cursor.add_id(record_id)
        return table

    def _build_selection(
        self, since_us: int | None, until_us: int | None, author: str | None, filter: Filter | None
    ) -> Selection:
        # The API takes an empty parameter as absent, which would list more than was requested.
        if author == "me":
            author = self.get_status()["author"]
        if author is not None:
            _check_hex_digits("author", author)
        return Selection(since_us, until_us, author, filter or Filter())

    def _list_pages(
        self,
        selection: Selection,
        cursor: Cursor | None,
        report: ListingReport | None,
        media_type: str,
        layout: Parameters,
    ) -> Iterator[bytes]:
        query = {**selection.build_parameters(), **layout}
        if cursor is not None and report is not None:
            query["retractions"] = "true"

        def request_page(position: Parameters, known_ids: bytes) -> httpx.Response:
            method, path = ("POST", "/v1/new-records") if known_ids else ("GET", "/v1/records")
            parameters = {**query, **position}
            response = self._send_read_request(method, path, parameters, known_ids, media_type)
            if response.headers.get("content-type") != media_type:
                raise LumenError("invalid_response", f"the Content-Type is not {media_type}")
            return response

        known_ids = IdList(b"") if cursor is None else cursor.start_listing(selection)
        for page in walk_ring(request_page, known_ids):
            if report is not None:
                counts = json.loads(page.headers.get("lumen-missing-counts", "{}"))
                report.missing_counts.update(counts)
            yield page.content

    def _get_by_id(self, path: str, record_id: str) -> httpx.Response | None:
        _check_hex_digits("record_id", record_id)
        try:
            return self._send_read_request("GET", f"{path}/{record_id.lower()}")
        except LumenError as error:
            if error.code == "not_found":
                return None
            raise

    def _send_read_request(
        self,
        method: str,
        path: str,
        parameters: Parameters | None = None,
        body: bytes | None = None,
        media_type: str = RECORD_STREAM_MEDIA_TYPE,
    ) -> httpx.Response:
        """Retries with twice the timeout while the peer is alive, because its link may be slow."""
        timeout_s = REQUEST_TIMEOUT_S
        while True:
            try:
                return self._send_request(method, path, parameters, body, timeout_s, media_type)
            except LumenError as error:
                if not isinstance(error.__cause__, httpx.ReadTimeout):
                    raise
            self._send_request("GET", "/v1/status", timeout_s=REQUEST_TIMEOUT_S)
            timeout_s *= 2

    def _send_request(
        self,
        method: str,
        path: str,
        parameters: Parameters | None = None,
        body: bytes | None = None,
        timeout_s: float = REQUEST_TIMEOUT_S,
        media_type: str = RECORD_STREAM_MEDIA_TYPE,
    ) -> httpx.Response:
        if self._process_id != os.getpid():
            # After a fork, a shared connection would deliver the responses of other processes.
            self._http, self._process_id = self._create_http_client(), os.getpid()
        query = {name: value for name, value in (parameters or {}).items() if value is not None}
        for retry_count in itertools.count():
            try:
                response = self._http.request(
                    method,
                    path,
                    params=query,
                    content=body,
                    headers={"Accept": media_type},
                    timeout=timeout_s,
                )
            except httpx.InvalidURL as error:
                raise LumenError("invalid_request", f"{method} {path}: {error}") from error
            except httpx.RequestError as error:
                raise LumenError("connection_failed", f"{method} {path}: {error}") from error
            if response.status_code != 429 or retry_count == MAX_OVERLOAD_RETRY_COUNT:
                break
            time.sleep(OVERLOAD_RETRY_INTERVAL_S)
        # Pending and refused writes have an error status, but a body of write results.
        if response.is_success or response.headers.get("content-type") == "application/jsonl":
            return response
        try:
            api_error = _parse_error(response.json()["error"])
            if api_error.code == "withdrawn":
                retractions = map(decode_retraction, response.json()["retractions"])
                api_error = WithdrawnError(api_error.message, list(retractions))
        except (ValueError, KeyError, TypeError):
            api_error = LumenError("invalid_response", f"HTTP status {response.status_code}")
        raise api_error


def _add_retraction(record: Record, cursor: Cursor | None, report: ListingReport | None) -> None:
    is_matched = record.encoded[0] == RETRACTION_VERSION
    if cursor is None or report is None or record.target is None or not is_matched:
        raise LumenError("invalid_response", f"the retraction {record.id} was not requested")
    if cursor.was_id_returned(record.target):
        report.retractions.append(record)
        cursor.add_id(record.id)
        cursor.add_id(record.target)


@contextlib.contextmanager
def _use_cursor(cursor: Cursor | None) -> Iterator[None]:
    """Discards the unsaved IDs of an earlier listing, and releases the lock after an error.

    The traceback of an exception keeps `cursor` alive, which would block a retry.
    """
    if cursor is not None:
        cursor.close()
    try:
        yield
    except Exception:
        if cursor is not None:
            cursor.release_lock()
        raise


@contextlib.contextmanager
def _convert_parse_errors() -> Iterator[None]:
    try:
        yield
    except (ValueError, KeyError, TypeError) as error:
        raise LumenError("invalid_response", f"cannot parse the body: {error!r}") from error


def _check_hex_digits(name: str, value: object) -> None:
    if not isinstance(value, str) or not re.fullmatch("[0-9a-fA-F]{64}", value):
        raise LumenError("invalid_request", f"{name} {value!r} is not a str of 64 hex digits")


def _read_locked_file(path: Path) -> str | None:
    """Returns `None` unless a running peer holds the lock, so no token goes to a reused port."""
    try:
        file = path.open()
    except FileNotFoundError:
        return None
    with file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return file.read().strip()
    return None


def _split_into_batches(records: Iterable[Record]) -> Iterator[list[Record]]:
    batch: list[Record] = []
    batch_bytes = 0
    for record in records:
        batch.append(record)
        batch_bytes += len(record.encoded)
        if batch_bytes >= BATCH_BYTES:
            yield batch
            batch, batch_bytes = [], 0
    if batch:
        yield batch


def _parse_error(fields: Mapping[str, str]) -> LumenError:
    return LumenError(fields["code"], fields["message"])


# Results share their replicas, which would otherwise take most of their memory.
_get_replica = functools.lru_cache(maxsize=4096)(Replica)


def _parse_write_result(fields: Mapping[str, Any]) -> WriteResult:
    return WriteResult(
        id=fields["id"],
        status=fields["status"],
        replicas=tuple(
            _get_replica(peer["peer_id"], peer["machine_id"]) for peer in fields["replicas"]
        ),
        error=_parse_error(fields["error"]) if "error" in fields else None,
    )
