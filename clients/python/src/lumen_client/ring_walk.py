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
from .errors import AddressRange, IncompleteListingError
from .selection import Parameters

CONCURRENT_RANGE_COUNT = 8
RING_LENGTH = 1 << 32
PAGE_RECORD_COUNT = 10_000
# Below the API's limit, which leaves room for further IDs with the last address.
MAX_KNOWN_ID_COUNT = 258_000
# The pages of one range that may wait in memory.
MAX_BUFFERED_BYTES = 4 << 20

# The first ID in hexadecimal, and the last address.
IdRange = tuple[str, int]


def walk_ring(
    request_page: Callable[[Parameters, bytes], httpx.Response], known_ids: IdList
) -> Iterator[bytes]:
    """Yields the body of each page. Raises `IncompleteListingError` at the end if needed."""
    is_closed = threading.Event()

    def read_pages(id_range: IdRange) -> tuple[list[httpx.Response], IdRange | None]:
        """Also returns the remainder of `id_range`."""
        pages: list[httpx.Response] = []
        first_id, last_address = id_range
        end_index = _count_ids_through(known_ids, last_address)
        while sum(len(page.content) for page in pages) < MAX_BUFFERED_BYTES:
            start_index = bisect.bisect_left(known_ids, bytes.fromhex(first_id))
            position: Parameters = {
                "cursor": first_id,
                "last_address": last_address,
                "limit": PAGE_RECORD_COUNT,
            }
            pages.append(request_page(position, bytes(known_ids.get_range(start_index, end_index))))
            first_id = pages[-1].headers.get("lumen-next-cursor")
            if first_id is None or is_closed.is_set():
                return pages, None
        return pages, (first_id, last_address)

    uncovered_ranges: list[AddressRange] = []
    executor = ThreadPoolExecutor(CONCURRENT_RANGE_COUNT)
    try:
        new_futures = (executor.submit(read_pages, part) for part in _split_ring(known_ids))
        futures = deque(itertools.islice(new_futures, CONCURRENT_RANGE_COUNT))
        while futures:
            pages, remainder = futures.popleft().result()
            if remainder is None:
                futures.extend(itertools.islice(new_futures, 1))
            else:
                futures.appendleft(executor.submit(read_pages, remainder))
            for page in pages:
                yield page.content
                for fields in json.loads(page.headers["lumen-uncovered-ranges"]):
                    uncovered_ranges.append(AddressRange(fields["start"], fields["length"]))
    finally:
        is_closed.set()
        executor.shutdown(wait=False, cancel_futures=True)
    if uncovered_ranges:
        raise IncompleteListingError(uncovered_ranges)


def _count_ids_through(ids: IdList, last_address: int) -> int:
    return bisect.bisect_right(ids, last_address.to_bytes(4, "big") + b"\xff" * 12)


def _split_ring(known_ids: IdList) -> Iterator[IdRange]:
    """Yields long ranges, because each costs a comparison of its holders."""
    first_address, start_index = 0, 0
    while first_address < RING_LENGTH:
        last_address = min(first_address + RING_LENGTH // CONCURRENT_RANGE_COUNT, RING_LENGTH) - 1
        if start_index + MAX_KNOWN_ID_COUNT < len(known_ids):
            last_id = known_ids[start_index + MAX_KNOWN_ID_COUNT]
            last_address = min(last_address, int.from_bytes(last_id[:4], "big"))
        yield f"{first_address:08x}{0:024x}", last_address
        first_address, start_index = last_address + 1, _count_ids_through(known_ids, last_address)
