"""The two clients, which differ only in how they wait."""

import asyncio
import functools
import ssl
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator, Sequence
from typing import Any, ClassVar, Generic, ParamSpec, Self, TypeVar, cast, overload

from . import commands
from ._asyncio_io import AsyncioRuntime
from ._blocking_io import BlockingRuntime, finish
from ._io import Runtime
from ._nodes import Nodes
from ._sender import checked_timeout, send_batch, send_one
from ._wire import Command
from .errors import InvalidError, LarchError
from .results import FeedPage

P = ParamSpec("P")
T = TypeVar("T")

# The feed's iterators yield at least this often, so that a reader can save its cursor or stop.
FEED_WAIT_MS = 2000


class _Method(Generic[P, T]):
    """Makes a function of `commands` a method that runs the command, typed to suit either client."""

    def __init__(self, make: Callable[P, Command[T]]) -> None:
        @functools.wraps(make)
        def method(client: "Client | AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> Any:
            return client.run(make(*args, **kwargs))

        self._method: Any = method

    @overload
    def __get__(self, client: "Client", owner: type) -> Callable[P, T]: ...
    @overload
    def __get__(self, client: "AsyncClient", owner: type) -> Callable[P, Coroutine[Any, Any, T]]: ...
    def __get__(self, client: object, owner: type) -> Any:
        return self._method.__get__(client, owner)


class _BaseClient:
    _runtime: ClassVar[Runtime]

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        timeout: float = 10,
        tls: ssl.SSLContext | None = None,
        token: str | None = None,
        cluster_id: str | None = None,
        max_connections: int = 100,
    ) -> None:
        """Makes a client, which connects when it is first used.

        Args:
            addresses: The HOST:PORT of some nodes' Redis ports, in a list or with commas between.
            timeout: The seconds for which a command or a batch is tried.
            tls: For a cluster with certificates: `ssl.create_default_context(cafile="ca.crt")`.
            token: An access token, which needs `tls`.
            cluster_id: The id that `larch status` shows. Nodes of other clusters are then passed over.
            max_connections: How many calls can be under way at once. Others wait, within their timeouts.
                Reads that wait for the feed are not counted, and have a connection each.
        """
        self._default_timeout = checked_timeout(timeout)
        self._nodes = Nodes(self._runtime, addresses, tls, token, cluster_id, max_connections)

    def _timeout(self, timeout: float | None) -> float:
        return self._default_timeout if timeout is None else checked_timeout(timeout)

    stock_get = _Method(commands.stock_get)
    stock_mget = _Method(commands.stock_mget)
    stock_add = _Method(commands.stock_add)
    stock_set = _Method(commands.stock_set)
    stock_del = _Method(commands.stock_del)
    stock_reserve = _Method(commands.stock_reserve)
    stock_extend = _Method(commands.stock_extend)
    stock_commit = _Method(commands.stock_commit)
    stock_release = _Method(commands.stock_release)
    stock_holds = _Method(commands.stock_holds)
    stock_status = _Method(commands.stock_status)
    stock_history = _Method(commands.stock_history)
    stock_adjust = _Method(commands.stock_adjust)
    cart_reserve = _Method(commands.cart_reserve)
    cart_source = _Method(commands.cart_source)
    cart_extend = _Method(commands.cart_extend)
    cart_commit = _Method(commands.cart_commit)
    cart_sell = _Method(commands.cart_sell)
    cart_release = _Method(commands.cart_release)
    cart_get = _Method(commands.cart_get)
    cart_list = _Method(commands.cart_list)
    feed_start = _Method(commands.feed_start)
    feed_read = _Method(commands.feed_read)
    scan = _Method(commands.scan)


class Client(_BaseClient):
    """A blocking client. One can serve all the threads of a program, and its forks."""

    _runtime = BlockingRuntime()

    def run(self, command: Command[T], *, timeout: float | None = None) -> T:
        """Runs a command, and returns its result or raises a `LarchError`."""
        return cast(T, finish(send_one(self._runtime, self._nodes, command, self._timeout(timeout))))

    def batch(
        self, commands: Iterable[Command[T]], *, timeout: float | None = None, ordered: bool = True
    ) -> list[T | LarchError]:
        """Runs commands together, and returns the result or the error of each. A batch is not atomic.

        Commands that name the same key or cart take effect in the order given, which costs a round trip for each write
        on that key. Pass `ordered=False` if their order does not matter.
        """
        return finish(send_batch(self._runtime, self._nodes, commands, self._timeout(timeout), ordered))

    def feed(self, cursor: str, *, limit: int | None = None, crosses: int | None = None) -> Iterator[FeedPage]:
        """Yields the pages after a cursor, without end. Save each page's cursor, even if it has no events."""
        while True:
            page = self.feed_read(cursor, limit=limit, wait_ms=FEED_WAIT_MS, crosses=crosses)
            yield page
            cursor = page.cursor

    def close(self) -> None:
        """Closes the connections. A call that is under way finishes its attempt, and makes no other."""
        self._nodes.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class AsyncClient(_BaseClient):
    """A client for the tasks of one event loop. A write whose task is cancelled may have been applied."""

    _runtime = AsyncioRuntime()
    _loop: asyncio.AbstractEventLoop | None = None

    def _check_loop(self) -> None:
        """Refuses any loop but the first. On that loop's connections, a write would be sent but get no reply."""
        running = asyncio.get_running_loop()
        self._loop = self._loop or running
        if self._loop is not running:
            raise InvalidError("this AsyncClient belongs to another event loop; make one for each loop")

    async def run(self, command: Command[T], *, timeout: float | None = None) -> T:
        """Is like `Client.run`."""
        self._check_loop()
        return cast(T, await send_one(self._runtime, self._nodes, command, self._timeout(timeout)))

    async def batch(
        self, commands: Iterable[Command[T]], *, timeout: float | None = None, ordered: bool = True
    ) -> list[T | LarchError]:
        """Is like `Client.batch`."""
        self._check_loop()
        return await send_batch(self._runtime, self._nodes, commands, self._timeout(timeout), ordered)

    async def feed(
        self, cursor: str, *, limit: int | None = None, crosses: int | None = None
    ) -> AsyncIterator[FeedPage]:
        """Is like `Client.feed`."""
        while True:
            page = await self.feed_read(cursor, limit=limit, wait_ms=FEED_WAIT_MS, crosses=crosses)
            yield page
            cursor = page.cursor

    async def close(self) -> None:
        """Is like `Client.close`."""
        self._nodes.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
