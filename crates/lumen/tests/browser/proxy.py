"""A TCP proxy between the browser and a peer, like an SSH tunnel that can fail."""

import contextlib
import socket
import socketserver
import threading


class Proxy(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, target_address):
        super().__init__(("127.0.0.1", 0), ConnectionHandler)
        self.target_address = target_address
        self.is_connected = True
        # The connection is lost right after a request with these bytes has passed.
        self.last_request_marker = None


class ConnectionHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with socket.create_connection(self.server.target_address) as target:
            thread = threading.Thread(target=self.forward_bytes, args=(target, self.request))
            thread.start()
            self.forward_bytes(self.request, target)
            thread.join()

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and self.server.is_connected:
                marker = self.server.last_request_marker
                if marker and marker in data and source is self.request:
                    self.server.is_connected, self.server.last_request_marker = False, None
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def start_proxy(data_directory):
    host, port = (data_directory / "api-address").read_text().split(":")
    with Proxy((host, int(port))) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.05,)).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
