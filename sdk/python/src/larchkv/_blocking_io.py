"""The runtime of the blocking client. Its coroutines block, and never suspend."""

import socket
import ssl
import threading
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import Future, as_completed, wait
from typing import Any, TypeVar, cast

import redis.connection

from ._io import FAILURES, RESET_ON_CLOSE, Address, connection_settings, skip_naming_the_library

T = TypeVar("T")


def finish(coroutine: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that never suspends."""
    try:
        coroutine.send(None)
    except StopIteration as end:
        return cast(T, end.value)
    raise AssertionError("a coroutine of the blocking client has suspended")


class _RedisConnection(redis.connection.Connection):
    """Adds the caller's TLS context, which redis-py cannot be given, and keeps the socket for setting timeouts."""

    tls: ssl.SSLContext | None
    socket: socket.socket

    def _connect(self) -> Any:
        self.socket = super()._connect()  # type: ignore[no-untyped-call]
        self.socket.setsockopt(*RESET_ON_CLOSE)
        if self.tls:
            self.socket = self.tls.wrap_socket(self.socket, server_hostname=self.host)
        return self.socket


class BlockingConnection:
    """Implements `_io.Connection`."""

    def __init__(self, address: Address, tls: ssl.SSLContext | None, token: str | None) -> None:
        settings = connection_settings(address, token, redis.connection.DefaultParser)
        # Most of the methods of redis-py's connections have no annotations.
        self._redis: Any = _RedisConnection(**settings)  # type: ignore[no-untyped-call]
        self._redis.tls = tls
        skip_naming_the_library(self._redis)

    async def open(self, timeout: float) -> None:
        self._redis.socket_timeout = self._redis.socket_connect_timeout = timeout
        self._redis.connect()

    def is_sound(self) -> bool:
        try:
            return not self._redis.can_read()
        except FAILURES:
            return False

    async def exchange(
        self, commands: Sequence[Sequence[bytes]], replies: list[Any], patience: float, deadline: float
    ) -> None:
        self._limit_wait(patience, deadline)
        near_deadline = deadline - patience  # Until then, the system call that sets a timeout can be spared.
        for piece in self._redis.pack_commands(commands):
            if time.monotonic() > near_deadline:
                self._limit_wait(patience, deadline)
            self._redis.send_packed_command([piece])
        for _ in commands:
            if time.monotonic() > near_deadline:
                self._limit_wait(patience, deadline)
            try:
                replies.append(self._redis.read_response())
            except redis.ResponseError as reply:
                replies.append(reply.with_traceback(None))

    def _limit_wait(self, patience: float, deadline: float) -> None:
        # A timeout of zero would make the socket non-blocking.
        self._redis.socket.settimeout(max(min(patience, deadline - time.monotonic()), 1e-6))

    def abort(self) -> None:
        self._redis.disconnect()


class BlockingSemaphore:
    """Implements `_io.Semaphore`."""

    def __init__(self, places: int) -> None:
        self._semaphore = threading.Semaphore(places)

    async def acquire(self, timeout: float) -> bool:
        return self._semaphore.acquire(timeout=timeout)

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
