"""The runtime of the asyncio client."""

import asyncio
import contextlib
import ssl
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from concurrent.futures import Future
from typing import Any, TypeVar

import redis.asyncio.connection

from ._io import RESET_ON_CLOSE, Address, connection_settings, skip_naming_the_library

T = TypeVar("T")


class _RedisConnection(redis.asyncio.connection.Connection):
    """Adds the caller's TLS context, which redis-py cannot be given, and a way to close without waiting."""

    tls: ssl.SSLContext | None
    ip: str

    def _connection_arguments(self) -> Mapping[str, Any]:
        return {"host": self.ip, "port": self.port, "ssl": self.tls, "server_hostname": self.tls and self.host}

    async def _connect(self) -> None:
        await super()._connect()  # type: ignore[no-untyped-call]
        if self._writer and (sock := self._writer.get_extra_info("socket")):
            sock.setsockopt(*RESET_ON_CLOSE)

    def watch_input(self, silence: "_Silence") -> None:
        """Has all bytes that arrive end a silence. redis-py tells only of whole replies."""
        reader: Any = self._reader
        feed = reader.feed_data

        def note_and_feed(data: bytes) -> None:
            silence.end()
            feed(data)

        reader.feed_data = note_and_feed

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


class _Silence:
    """Puts off the timer of an exchange for as long as its node is heard, but not beyond the deadline."""

    timer: asyncio.Timeout | None = None  # It is None between exchanges.
    patience = deadline = heard_at = 0.0

    def end(self) -> None:
        # To move the timer costs more than to read a reply, so it is moved only now and then.
        now = time.monotonic()
        if self.timer and now - self.heard_at > self.patience / 100 and not self.timer.expired():
            self.heard_at = now
            self.timer.reschedule(asyncio.get_running_loop().time() + min(self.patience, self.deadline - now))


class AsyncioConnection:
    """Implements `_io.Connection`."""

    def __init__(self, address: Address, tls: ssl.SSLContext | None, token: str | None) -> None:
        settings = connection_settings(address, token, redis.asyncio.connection.DefaultParser)
        self._redis = _RedisConnection(**settings, socket_timeout=None, socket_connect_timeout=None)
        self._redis.tls, self._silence = tls, _Silence()
        skip_naming_the_library(self._redis)

    async def open(self, ip: str, deadline: float) -> None:
        self._redis.ip = ip
        async with asyncio.timeout(deadline - time.monotonic()):
            await self._redis.connect()  # type: ignore[no-untyped-call]
        self._redis.watch_input(self._silence)

    def is_sound(self) -> bool:
        return self._redis.is_open()

    async def exchange(
        self, commands: Sequence[Sequence[bytes]], replies: list[Any], patience: float, deadline: float
    ) -> None:
        packed, silence = self._redis.pack_commands(commands), self._silence
        silence.patience, silence.deadline, silence.heard_at = patience, deadline, time.monotonic()
        try:
            async with asyncio.timeout(min(patience, deadline - silence.heard_at)) as silence.timer:
                await self._redis.send_packed_command(packed)
                for _ in commands:
                    try:
                        replies.append(await self._redis.read_response())
                    except redis.ResponseError as reply:
                        replies.append(reply.with_traceback(None))
        finally:
            silence.timer = None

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

    def __init__(self) -> None:
        self._spawned: set[asyncio.Task[None]] = set()  # A loop does not keep its tasks alive.

    def connection(self, address: Address, tls: ssl.SSLContext | None, token: str | None) -> AsyncioConnection:
        return AsyncioConnection(address, tls, token)

    def semaphore(self, places: int) -> AsyncioSemaphore:
        return AsyncioSemaphore(places)

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def shield(self, job: Coroutine[Any, Any, T]) -> T:
        return await asyncio.shield(job)

    async def result(self, future: Future[T], timeout: float) -> T:
        return await asyncio.wait_for(asyncio.wrap_future(future), timeout)

    def spawn(self, job: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(job)
        self._spawned.add(task)
        task.add_done_callback(self._spawned.discard)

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
