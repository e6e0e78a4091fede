"""An HTTP CONNECT proxy that tunnels to a fixed set of loopback hosts."""

import contextlib
import http.server
import select
import socket
import threading


class TunnelHandler(http.server.BaseHTTPRequestHandler):
    def do_CONNECT(self):
        host, _, port = self.path.rpartition(":")
        try:
            upstream = socket.create_connection((self.server.routes[host], int(port)))
        except (KeyError, OSError):
            self.send_error(502)
            return
        self.send_response(200)
        self.end_headers()
        self.server.tunnel_count += 1
        destinations = {self.connection: upstream, upstream: self.connection}
        with upstream, contextlib.suppress(OSError):
            while True:
                for source in select.select(list(destinations), [], [])[0]:
                    if not (data := source.recv(65536)):
                        return
                    destinations[source].sendall(data)

    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def run_proxy(address, routes):
    """Serve at address. routes maps each host that clients name to the host that it reaches."""
    with http.server.ThreadingHTTPServer(address, TunnelHandler) as server:
        server.routes, server.tunnel_count = routes, 0
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
