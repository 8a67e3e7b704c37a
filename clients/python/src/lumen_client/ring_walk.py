"""Lists the ring in ID order, with concurrent requests for consecutive ranges."""

import bisect
import itertools
import json
import threading
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import httpx

from .cursor import IdList
from .errors import AddressRange, IncompleteListingError, LumenError
from .selection import Parameters

CONCURRENT_RANGE_COUNT = 8
RING_LENGTH = 1 << 32
PAGE_RECORD_COUNT = 10_000
# Below the API's limit, which leaves room for further IDs with the last address.
MAX_KNOWN_ID_COUNT = 258_000
# A body with fewer IDs does not time out because of its size.
MIN_TIMED_OUT_ID_COUNT = 1024
# The pages of one range that may wait in memory.
MAX_BUFFERED_BYTES = 1 << 20
# Limits the effect of a wrong estimate of the density.
MAX_PART_COUNT = 64

# The first ID in hexadecimal, and the last address.
IdRange = tuple[str, int]


def walk_ring(
    request_page: Callable[[Parameters, bytes], httpx.Response], known_ids: IdList
) -> Iterator[httpx.Response]:
    """Yields each page. Raises `IncompleteListingError` at the end if needed."""
    is_closed = threading.Event()
    max_id_count = MAX_KNOWN_ID_COUNT

    def read_pages(id_range: IdRange) -> tuple[list[httpx.Response], IdRange | None]:
        """Also returns the remainder of `id_range`."""
        nonlocal max_id_count
        pages: list[httpx.Response] = []
        first_id, last_address = id_range
        while sum(len(page.content) for page in pages) < MAX_BUFFERED_BYTES:
            # A retraction from `first_id` on can name a lower ID with its address.
            start_index = bisect.bisect_left(known_ids, bytes.fromhex(first_id[:8]))
            id_limit = max_id_count
            page_last_address = _limit_address(last_address, known_ids, start_index + id_limit)
            end_index = _count_ids_through(known_ids, page_last_address)
            position: Parameters = {
                "cursor": first_id,
                "last_address": page_last_address,
                "limit": PAGE_RECORD_COUNT,
            }
            try:
                page = request_page(position, bytes(known_ids.get_range(start_index, end_index)))
            except LumenError as error:
                id_count = min(id_limit, end_index - start_index)
                is_too_large = (
                    error.code == "request_timeout" and id_count >= MIN_TIMED_OUT_ID_COUNT
                )
                if not is_too_large or is_closed.is_set():
                    raise
                max_id_count = min(max_id_count, id_count // 4)
                continue
            pages.append(page)
            first_id = page.headers.get("lumen-next-cursor")
            if first_id is None and page_last_address < last_address:
                first_id = _get_first_id(page_last_address + 1)
            if first_id is None or is_closed.is_set():
                return pages, None
        return pages, (first_id, last_address)

    def read_ranges(id_ranges: Iterator[IdRange]) -> Iterator[httpx.Response]:
        new_jobs = ((id_range, executor.submit(read_pages, id_range)) for id_range in id_ranges)
        jobs = deque(itertools.islice(new_jobs, CONCURRENT_RANGE_COUNT))
        while jobs:
            (first_id, _), future = jobs.popleft()
            pages, remainder = future.result()
            jobs.extend(itertools.islice(new_jobs, 1))
            yield from pages
            if remainder is not None:
                buffered_length = _get_address(remainder[0]) - _get_address(first_id)
                yield from read_ranges(_split_range(remainder, buffered_length * 3 // 4))

    uncovered_ranges: list[AddressRange] = []
    executor = ThreadPoolExecutor(CONCURRENT_RANGE_COUNT)
    try:
        for page in read_ranges(_split_ring(known_ids)):
            yield page
            for fields in json.loads(page.headers["lumen-uncovered-ranges"]):
                _append_range(uncovered_ranges, fields["start"], fields["length"])
    finally:
        is_closed.set()
        executor.shutdown(wait=False, cancel_futures=True)
    if uncovered_ranges:
        raise IncompleteListingError(uncovered_ranges)


def _append_range(ranges: list[AddressRange], start: int, length: int) -> None:
    """Joins adjacent ranges. Two pages can share an address."""
    end = start + length
    if ranges and start <= ranges[-1].start + ranges[-1].length:
        start = ranges.pop().start
    ranges.append(AddressRange(start, end - start))


def _get_address(id_prefix: str) -> int:
    return int(id_prefix[:8], 16)


def _get_first_id(address: int) -> str:
    return f"{address:08x}{0:024x}"


def _split_range(id_range: IdRange, part_length: int) -> Iterator[IdRange]:
    first_id, last_address = id_range
    first_address = _get_address(first_id)
    part_length = max(part_length, (last_address - first_address) // MAX_PART_COUNT + 1)
    for address in range(first_address, last_address + 1, part_length):
        yield max(first_id, _get_first_id(address)), min(address + part_length - 1, last_address)


def _count_ids_through(ids: IdList, last_address: int) -> int:
    return bisect.bisect_right(ids, last_address.to_bytes(4, "big") + b"\xff" * 12)


def _limit_address(address: int, ids: IdList, index: int) -> int:
    """Returns the lower of `address` and that of the ID at `index`, if it exists."""
    return min(address, int.from_bytes(ids[index][:4], "big")) if index < len(ids) else address


def _split_ring(known_ids: IdList) -> Iterator[IdRange]:
    """Yields long ranges, because each costs a comparison of its holders."""
    first_address, start_index = 0, 0
    while first_address < RING_LENGTH:
        last_address = min(first_address + RING_LENGTH // CONCURRENT_RANGE_COUNT, RING_LENGTH) - 1
        last_address = _limit_address(last_address, known_ids, start_index + MAX_KNOWN_ID_COUNT)
        yield _get_first_id(first_address), last_address
        first_address, start_index = last_address + 1, _count_ids_through(known_ids, last_address)
