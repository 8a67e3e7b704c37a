"""A listing with a large cursor works although the peer limits the duration of a request body."""

import httpx
import pytest

from lumen_client import LumenError
from lumen_client.cursor import IdList
from lumen_client.ring_walk import RING_LENGTH, walk_ring
from lumen_client.selection import Parameters

KNOWN_IDS = b"".join((index << 112).to_bytes(16, "big") for index in range(1 << 16))


def list_requests(max_body_bytes: int) -> list[tuple[int, int, bytes]]:
    """Returns the first address, the end address and the body of each successful request."""
    requests = []

    def request_page(position: Parameters, body: bytes) -> httpx.Response:
        if len(body) > max_body_bytes:
            raise LumenError("request_timeout", "the body took over 60 s")
        first_address = int(str(position["cursor"])[:8], 16)
        requests.append((first_address, int(str(position["last_address"])) + 1, body))
        return httpx.Response(200, headers={"lumen-uncovered-ranges": "[]"})

    list(walk_ring(request_page, IdList(KNOWN_IDS)))
    return sorted(requests)


def test_smaller_requests_cover_the_ring_after_a_request_timeout() -> None:
    starts, ends, bodies = zip(*list_requests(20_000), strict=True)

    assert (*starts, RING_LENGTH) == (0, *ends)
    assert b"".join(bodies) == KNOWN_IDS


def test_timeout_of_a_small_request_is_raised() -> None:
    with pytest.raises(LumenError, match="request_timeout"):
        list_requests(0)
