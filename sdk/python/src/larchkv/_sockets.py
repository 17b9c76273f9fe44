"""The blocking client's sockets, on which nothing outlasts a call's deadline."""

import os
import selectors
import socket
import ssl
import threading
import time
from collections.abc import Callable
from typing import Any, TypeVar

from ._io import RESET_ON_CLOSE

T = TypeVar("T")

# A socket's timeout covers the whole of a send, so a long one is made in pieces, each of which shows progress.
SEND_BYTES = 64 << 10
LONGEST_WAIT_SECONDS = 86_400  # A socket refuses a timeout that is too large.

# While it sets a connection up, TLS takes locks that all connections share. If a thread held one at a fork, the child
# would wait for it for ever. So those steps are taken under this lock, never waiting for the network, and a fork waits.
_TLS_SETUP = threading.RLock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_TLS_SETUP.acquire, after_in_parent=_TLS_SETUP.release, after_in_child=_TLS_SETUP.release
    )


class BoundedSocket:
    """What redis-py needs of a socket. Each wait ends after `patience` seconds, or at the `deadline`."""

    def __init__(self, ip: str, deadline: float) -> None:
        self.patience, self.deadline = float(LONGEST_WAIT_SECONDS), deadline
        self._socket = socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET)
        self._in_tls_setup = False  # That lasts until the first reply, before which the session's tickets are read.

    def connect(self, ip: str, port: int) -> None:
        """Connects by TCP."""
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self._socket.setsockopt(*RESET_ON_CLOSE)
        self._wait_for(self._socket.connect, (ip, port))

    def start_tls(self, context: ssl.SSLContext, host: str) -> None:
        """Makes the handshake."""
        self._in_tls_setup = True
        self._socket = secured = self._wait_for(
            lambda: context.wrap_socket(self._socket, server_hostname=host, do_handshake_on_connect=False)
        )
        self._wait_for(secured.do_handshake)

    def sendall(self, data: bytes) -> None:
        for start in range(0, len(data), SEND_BYTES):
            self._wait_for(self._socket.sendall, data[start : start + SEND_BYTES])

    def recv(self, most_bytes: int) -> bytes:
        data = self._wait_for(self._socket.recv, most_bytes)
        self._in_tls_setup = False
        return data

    def recv_into(self, buffer: bytearray) -> int:
        count = self._wait_for(self._socket.recv_into, buffer)
        self._in_tls_setup = False
        return count

    def is_quiet(self) -> bool:
        """Reports whether the connection is open, with nothing to read."""
        try:
            self._socket.settimeout(0)
            self._socket.recv(1)
        except OSError as error:
            return isinstance(error, BlockingIOError | ssl.SSLWantReadError)
        return False

    def __getattr__(self, name: str) -> Any:
        return getattr(self._socket, name)

    def _seconds_left(self) -> float:
        left = min(self.patience, self.deadline - time.monotonic(), LONGEST_WAIT_SECONDS)
        if left <= 0:
            raise TimeoutError
        return left

    def _wait_for(self, operation: Callable[..., T], *arguments: Any) -> T:
        if self._in_tls_setup:
            return self._set_up_tls(lambda: operation(*arguments))
        if (seconds := self._seconds_left()) != self._socket.gettimeout():  # To set it takes a system call.
            self._socket.settimeout(seconds)
        return operation(*arguments)

    def _set_up_tls(self, step: Callable[[], T]) -> T:
        self._socket.settimeout(0)
        while True:
            if not _TLS_SETUP.acquire(timeout=self._seconds_left()):
                raise TimeoutError
            try:
                return step()
            except ssl.SSLWantReadError:
                awaited = selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                awaited = selectors.EVENT_WRITE
            finally:
                _TLS_SETUP.release()
            with selectors.DefaultSelector() as selector:
                selector.register(self._socket, awaited)
                if not selector.select(self._seconds_left()):
                    raise TimeoutError
