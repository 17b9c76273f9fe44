"""The runtime of the blocking client. Its coroutines block, and never suspend."""

import functools
import ssl
import threading
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future, as_completed, wait
from typing import Any, TypeVar, cast

import redis.connection

from ._io import Address, connection_settings, skip_naming_the_library
from ._sockets import BoundedSocket

T = TypeVar("T")


def finish(coroutine: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that never suspends."""
    try:
        coroutine.send(None)
    except StopIteration as end:
        return cast(T, end.value)
    raise AssertionError("a coroutine of the blocking client has suspended")


class _RedisConnection(redis.connection.Connection):
    """Takes a socket of ours, since redis-py can be given neither a TLS context nor a deadline."""

    connect_socket: Callable[[], BoundedSocket]

    def _connect(self) -> Any:
        return self.connect_socket()


class BlockingConnection:
    """Implements `_io.Connection`."""

    _socket: BoundedSocket

    def __init__(self, address: Address, tls: ssl.SSLContext | None, token: str | None) -> None:
        settings = connection_settings(address, token, redis.connection.DefaultParser)
        # Most of the methods of redis-py's connections have no annotations.
        self._redis: Any = _RedisConnection(**settings)  # type: ignore[no-untyped-call]
        self._address, self._tls = address, tls
        skip_naming_the_library(self._redis)

    async def open(self, ip: str, deadline: float) -> None:
        self._redis.connect_socket = functools.partial(_connect_socket, self._address, ip, self._tls, deadline)
        self._redis.connect()
        self._socket = self._redis._sock

    def is_sound(self) -> bool:
        return self._socket.is_quiet()

    async def exchange(
        self, commands: Sequence[Sequence[bytes]], replies: list[Any], patience: float, deadline: float
    ) -> None:
        self._socket.patience, self._socket.deadline = patience, deadline
        self._redis.send_packed_command(self._redis.pack_commands(commands))
        for _ in commands:
            try:
                replies.append(self._redis.read_response())
            except redis.ResponseError as reply:
                replies.append(reply.with_traceback(None))

    def abort(self) -> None:
        self._redis.disconnect()


def _connect_socket(address: Address, ip: str, tls: ssl.SSLContext | None, deadline: float) -> BoundedSocket:
    sock = BoundedSocket(ip, deadline)
    try:
        sock.connect(ip, address.port)
        if tls:
            sock.start_tls(tls, address.host)
    except BaseException:
        sock.close()
        raise
    return sock


class BlockingSemaphore:
    """Implements `_io.Semaphore`."""

    def __init__(self, places: int) -> None:
        self._semaphore = threading.Semaphore(places)

    async def acquire(self, timeout: float) -> bool:
        return self._semaphore.acquire(timeout=min(timeout, threading.TIMEOUT_MAX))

    def release(self) -> None:
        self._semaphore.release()


class BlockingRuntime:
    """Implements `_io.Runtime`."""

    def connection(self, address: Address, tls: ssl.SSLContext | None, token: str | None) -> BlockingConnection:
        return BlockingConnection(address, tls, token)

    def semaphore(self, places: int) -> BlockingSemaphore:
        return BlockingSemaphore(places)

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    async def shield(self, job: Coroutine[Any, Any, T]) -> T:
        return await job

    async def result(self, future: Future[T], timeout: float) -> T:
        return future.result(timeout)

    def spawn(self, job: Coroutine[Any, Any, None]) -> None:
        threading.Thread(target=finish, args=(job,), name="larchkv", daemon=True).start()

    async def run_together(self, jobs: Sequence[Callable[[], Coroutine[Any, Any, bool]]], grace: float) -> None:
        running: list[Future[bool]] = [Future() for _ in jobs]

        def run(job: Callable[[], Coroutine[Any, Any, bool]], future: Future[bool]) -> None:
            try:
                future.set_result(finish(job()))
            except Exception as bug:
                future.set_exception(bug)

        # An executor would refuse work once the main thread has ended, and make an exit wait for a frozen node.
        for job, future in zip(jobs, running, strict=True):
            threading.Thread(target=run, args=(job, future), name="larchkv", daemon=True).start()
        if any(ended.result() for ended in as_completed(running)):
            wait(running, grace)  # A job that is left behind ends at its own timeout.
