"""The client against a server whose reads take longer than the request timeout."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lumen_client import AuthorKey, Client, LumenError

TIMEOUT_S = 1.0
RECORD = AuthorKey.generate().sign_record(b"heron")


@contextmanager
def connect_to_slow_server(slow_path_prefix: str) -> Iterator[Client]:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if self.path.startswith(slow_path_prefix):
                time.sleep(3 * TIMEOUT_S)
            with suppress(ConnectionError):
                self.send_response(200)
                self.end_headers()
                self.wfile.write(RECORD.encoded)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = Client(f"127.0.0.1:{server.server_port}", "token")
        with client, pytest.MonkeyPatch.context() as patch:
            patch.setattr("lumen_client.client.REQUEST_TIMEOUT_S", TIMEOUT_S)
            yield client
        server.shutdown()


def test_slow_read_gets_more_time_while_the_peer_answers() -> None:
    with connect_to_slow_server("/v1/records") as client:
        assert client.read_record(RECORD.id) == RECORD


def test_read_fails_if_the_peer_answers_nothing() -> None:
    with connect_to_slow_server("/") as client, pytest.raises(LumenError, match="/v1/status"):
        client.read_record(RECORD.id)
