"""The runtime of the asyncio client."""

import asyncio
import contextlib
import ssl
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from typing import Any, TypeVar

import redis.asyncio.connection

from ._io import RESET_ON_CLOSE, Address, connection_settings, skip_naming_the_library

T = TypeVar("T")


class _RedisConnection(redis.asyncio.connection.Connection):
    """Adds the caller's TLS context, which redis-py cannot be given, and a way to close without waiting."""

    tls: ssl.SSLContext | None

    def _connection_arguments(self) -> Mapping[str, Any]:
        return {**super()._connection_arguments(), "ssl": self.tls}

    async def _connect(self) -> None:
        await super()._connect()  # type: ignore[no-untyped-call]
        if self._writer and (sock := self._writer.get_extra_info("socket")):
            sock.setsockopt(*RESET_ON_CLOSE)

    def is_open(self) -> bool:
        return bool(self._reader and self._writer and not self._reader.at_eof() and not self._writer.is_closing())

    def abort(self) -> None:
        if self._writer:
            with contextlib.suppress(RuntimeError):  # If the loop has been closed, the collector closes the socket.
                self._writer.transport.abort()
        self._reader = self._writer = None

    async def disconnect(self, *_args: Any, **_kwargs: Any) -> None:
        """redis-py calls this after any failure. Its own version would go on sending what is in the buffer."""
        self.abort()


class AsyncioConnection:
    """Implements `_io.Connection`."""

    def __init__(self, address: Address, tls: ssl.SSLContext | None, token: str | None) -> None:
        settings = connection_settings(address, token, redis.asyncio.connection.DefaultParser)
        self._redis = _RedisConnection(**settings, socket_timeout=None, socket_connect_timeout=None)
        self._redis.tls = tls
        skip_naming_the_library(self._redis)

    async def open(self, timeout: float) -> None:
        async with asyncio.timeout(timeout):
            await self._redis.connect()  # type: ignore[no-untyped-call]

    def is_sound(self) -> bool:
        return self._redis.is_open()

    async def exchange(
        self, commands: Sequence[Sequence[bytes]], replies: list[Any], patience: float, deadline: float
    ) -> None:
        packed = self._redis.pack_commands(commands)
        heard_at = time.monotonic()
        async with asyncio.timeout(min(patience, deadline - heard_at)) as timer:
            await self._redis.send_packed_command(packed)
            for _ in commands:
                # To move the timer costs more than to read a reply, so it is moved only now and then.
                if (now := time.monotonic()) - heard_at > patience / 100:
                    heard_at = now
                    timer.reschedule(asyncio.get_running_loop().time() + min(patience, deadline - now))
                try:
                    replies.append(await self._redis.read_response())
                except redis.ResponseError as reply:
                    replies.append(reply.with_traceback(None))

    def abort(self) -> None:
        self._redis.abort()


class AsyncioSemaphore:
    """Implements `_io.Semaphore`."""

    def __init__(self, places: int) -> None:
        self._semaphore = asyncio.Semaphore(places)

    async def acquire(self, timeout: float) -> bool:
        if not self._semaphore.locked():
            return await self._semaphore.acquire()
        try:
            async with asyncio.timeout(timeout):
                return await self._semaphore.acquire()
        except TimeoutError:
            return False

    def release(self) -> None:
        self._semaphore.release()


class AsyncioRuntime:
    """Implements `_io.Runtime`."""

    def connection(self, address: Address, tls: ssl.SSLContext | None, token: str | None) -> AsyncioConnection:
        return AsyncioConnection(address, tls, token)

    def semaphore(self, places: int) -> AsyncioSemaphore:
        return AsyncioSemaphore(places)

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def shield(self, job: Coroutine[Any, Any, T]) -> T:
        return await asyncio.shield(job)

    async def run_together(self, jobs: Sequence[Callable[[], Coroutine[Any, Any, bool]]], grace: float) -> None:
        running = [asyncio.create_task(job()) for job in jobs]
        try:
            for ended in asyncio.as_completed(running):
                if await ended:
                    await asyncio.wait(running, timeout=grace)
                    return
        finally:
            for task in running:
                task.cancel()
