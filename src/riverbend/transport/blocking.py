"""Blocking connections with a total timeout. A socket's own timeout starts again at every byte."""

import contextlib
import http.client
import socket
import ssl
import threading
import time
from collections.abc import Iterator

from riverbend.transport.proxies import open_tunnel


@contextlib.contextmanager
def open_socket(
    host: str, port: int, timeout_seconds: float, proxy: str = ""
) -> Iterator[socket.socket]:
    """Connect to host. After timeout_seconds, end the block's I/O and raise TimeoutError."""
    deadline, has_timed_out = time.monotonic() + timeout_seconds, threading.Event()

    def shut_down_socket() -> None:
        has_timed_out.set()
        with contextlib.suppress(OSError):
            duplicate.shutdown(socket.SHUT_RDWR)

    connection = (
        open_tunnel(proxy, host, port, timeout_seconds)
        if proxy
        else socket.create_connection((host, port), timeout_seconds)
    )
    # A TLS wrapper takes over the descriptor of connection.
    with connection, connection.dup() as duplicate:
        timer = threading.Timer(deadline - time.monotonic(), shut_down_socket)
        timer.start()
        try:
            yield connection
        finally:
            timer.cancel()
            timer.join()
            # The block has seen an end of file, which a parser may accept.
            if has_timed_out.is_set():
                raise TimeoutError(f"no complete reply within {timeout_seconds:g} s")


@contextlib.contextmanager
def open_http_connection(
    authority: str, tls_context: ssl.SSLContext | None, timeout_seconds: float, proxy: str = ""
) -> Iterator[http.client.HTTPConnection]:
    """Connect to authority, HOST[:PORT], as open_socket does. No redirect is followed."""
    client = (
        http.client.HTTPSConnection(authority, context=tls_context)
        if tls_context
        else http.client.HTTPConnection(authority)
    )
    with (
        open_socket(client.host, client.port, timeout_seconds, proxy) as client.sock,
        contextlib.closing(client),
    ):
        if tls_context:
            client.sock = tls_context.wrap_socket(client.sock, server_hostname=client.host)
        yield client
