"""What the client's logic needs from a runtime, so that it can be written once, as coroutines.

`_asyncio_io` does these things on the event loop. `_blocking_io` blocks inside them and never suspends, so its caller
can run a coroutine to the end in one step.
"""

import socket
import ssl
import struct
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future
from typing import Any, NamedTuple, Protocol, TypeVar

import redis

T = TypeVar("T")

FAILURES = (redis.RedisError, OSError)
"""What a connection raises when it breaks or times out. A refused handshake is a `redis.ResponseError`."""

RESET_ON_CLOSE = (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
"""The socket option with which a close drops whatever the node has not received.

After an ordinary close the kernel goes on sending for minutes. A write that a retry has applied through another node
could then arrive after its id has been forgotten, and be applied again.
"""


class Address(NamedTuple):
    """Where a node's Redis port listens."""

    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class Connection(Protocol):
    """A connection to one node, for one caller at a time. It never reconnects, and never sends anything twice."""

    async def open(self, ip: str, deadline: float) -> None:
        """Connects to one of its host's addresses, and presents the token."""

    def is_sound(self) -> bool:
        """Reports whether an idle connection is still open, with nothing to read."""

    async def exchange(
        self, commands: Sequence[Sequence[bytes]], replies: list[Any], patience: float, deadline: float
    ) -> None:
        """Sends commands, and appends each reply as it comes. An error reply is a `redis.ResponseError`.

        It fails once no byte has come for `patience` seconds, or at a deadline of `time.monotonic`.
        """

    def abort(self) -> None:
        """Closes the connection at once, and drops whatever has not been sent."""


class Semaphore(Protocol):
    """A semaphore that can be waited for until a timeout."""

    async def acquire(self, timeout: float) -> bool:
        """Takes a place, and reports whether it got one in time."""

    def release(self) -> None:
        """Gives a place back."""


class Runtime(Protocol):
    """Connections, waiting and concurrency."""

    def connection(self, address: Address, tls: ssl.SSLContext | None, token: str | None) -> Connection:
        """Returns a connection that has yet to be opened."""

    def semaphore(self, places: int) -> Semaphore:
        """Returns a new semaphore."""

    async def sleep(self, seconds: float) -> None:
        """Waits."""

    async def shield(self, job: Coroutine[Any, Any, T]) -> T:
        """Runs a job to its end, even if the caller is cancelled. The job must return its errors, not raise them."""

    async def result(self, future: Future[T], timeout: float) -> T:
        """Waits for a future that another thread is running, or raises `TimeoutError`."""

    def spawn(self, job: Coroutine[Any, Any, None]) -> None:
        """Runs a job in the background. The job must raise nothing."""

    async def run_together(self, jobs: Sequence[Callable[[], Coroutine[Any, Any, bool]]], grace: float) -> None:
        """Runs jobs concurrently until all have ended, or until `grace` seconds after the first has returned True."""


def connection_settings(address: Address, token: str | None, parser: type) -> dict[str, Any]:
    """Returns the settings of a redis-py connection.

    Such a connection does not resend commands: only `redis.Redis` does, which is not used here. The parser's table of
    errors is emptied, because redis-py would cut the code off those that it knows, and hang up on some.
    """
    whole_errors = type("WholeErrorsParser", (parser,), {"EXCEPTION_CLASSES": {}})
    return {"host": address.host, "port": address.port, "password": token, "protocol": 2, "parser_class": whole_errors}


def skip_naming_the_library(connection: Any) -> None:
    """Stops a redis-py connection from sending CLIENT SETINFO, whose attributes differ between releases.

    redis-py ignores an error in reply to it, and so would hide a node's word that its port needs TLS.
    """
    connection.driver_info = connection.lib_name = connection.lib_version = None
