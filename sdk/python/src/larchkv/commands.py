"""Every command, as a value. Pass these to a client's `batch` or `run`, or call its method of the same name.

All of them are safe to repeat, which is what lets a client retry. A command that is not, such as INCR, has no place
here. The caller chooses each id and name, and never uses one twice on a key.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import Any, TypeVar

from ._wire import Command, Lines, Name, SourceLine, flag, integer, name, option, pairs, source_line, text
from .errors import InvalidError
from .results import Cart, Counts, Event, FeedPage, Hold, Line, OpenCart, Row, Status, Stock

T = TypeVar("T")


def stock_get(key: Name) -> Command[Stock]:
    """Reads a key's counts, which are zero for a missing key."""
    return Command([b"STOCK.GET", name(key), b"SHORT"], Stock._make)


def stock_mget(keys: Iterable[Name]) -> Command[list[Counts]]:
    """Reads the counts of one or more keys. Each is read linearizably, but not all at one moment."""
    if isinstance(keys, str | bytes) or not isinstance(keys, Iterable):
        raise InvalidError(f"stock_mget takes a list of keys, not {keys!r:.100}")
    encoded = [name(key) for key in keys]
    return Command([b"STOCK.MGET", *encoded], lambda reply: list(map(Counts._make, reply)), keys=encoded)


def stock_add(key: Name, delta: int, id: Name, *, force: bool = False) -> Command[int]:
    """Adds or removes stock, and returns the count on hand. `force` records what has already happened."""
    return Command([b"STOCK.ADD", name(key), integer(delta), name(id), *flag(b"FORCE", force)], int, writes=True)


def stock_set(key: Name, count: int, id: Name, *, if_on_hand: int | None = None, force: bool = False) -> Command[None]:
    """Records a stock-take. With `if_on_hand`, it is refused unless that is `on_hand - shortfall`."""
    words = [b"STOCK.SET", name(key), integer(count), name(id), *option(b"IFEQ", if_on_hand), *flag(b"FORCE", force)]
    return Command(words, _nothing, writes=True)


def stock_del(key: Name, id: Name) -> Command[None]:
    """Removes a stock record, unless some of it is held."""
    return Command([b"STOCK.DEL", name(key), name(id)], _nothing, writes=True)


def stock_reserve(key: Name, hold: Name, quantity: int, ttl_ms: int) -> Command[int]:
    """Holds units for a time, and returns how many are still available."""
    return Command([b"STOCK.RESERVE", name(key), name(hold), integer(quantity), integer(ttl_ms)], int, writes=True)


def stock_extend(key: Name, hold: Name, ttl_ms: int) -> Command[None]:
    """Makes a hold last at least that long from now."""
    return Command([b"STOCK.EXTEND", name(key), name(hold), integer(ttl_ms)], _nothing, writes=True)


def stock_commit(key: Name, hold: Name) -> Command[None]:
    """Sells the held units."""
    return Command([b"STOCK.COMMIT", name(key), name(hold)], _nothing, writes=True)


def stock_release(key: Name, hold: Name) -> Command[None]:
    """Gives a hold up."""
    return Command([b"STOCK.RELEASE", name(key), name(hold)], _nothing, writes=True)


def stock_holds(key: Name, *, after: Name | None = None, limit: int | None = None) -> Command[list[Hold]]:
    """Lists a key's live holds, in order of name."""
    words = [b"STOCK.HOLDS", name(key), *([] if after is None else [b"AFTER", name(after)]), *option(b"LIMIT", limit)]
    return Command(words, lambda reply: [Hold(text(hold[0]), *hold[1:3]) for hold in reply])


def stock_status(key: Name, id: Name) -> Command[Status | None]:
    """Says what became of an id or a hold. None means that it has not arrived, or has been forgotten.

    For a cart or an adjustment, ask `cart_get`.
    """
    return Command([b"STOCK.STATUS", name(key), name(id)], lambda reply: reply and reply.decode())


def stock_history(key: Name, *, after: int | None = None, limit: int | None = None) -> Command[list[Event]]:
    """Lists a key's events, oldest first. `after` is the `time` of an event."""
    return Command([b"STOCK.HISTORY", name(key), *option(b"AFTER", after), *option(b"LIMIT", limit)], _events)


def stock_adjust(id: Name, deltas: Lines) -> Command[None]:
    """Applies every delta or none, as in a transfer. The id belongs to the whole cluster, like a cart's name."""
    return _with_lines([b"STOCK.ADJUST", name(id)], pairs(deltas), _nothing)


def cart_reserve(cart: Name, version: int, ttl_ms: int, lines: Lines) -> Command[None]:
    """Makes a cart hold exactly these lines. Versions count from 1, and a higher one replaces the lines."""
    return _with_lines([b"CART.RESERVE", name(cart), integer(version), integer(ttl_ms)], pairs(lines), _nothing)


def cart_source(cart: Name, version: int, ttl_ms: int, lines: Iterable[SourceLine]) -> Command[list[Line]]:
    """Is like `cart_reserve`, but each line takes from its keys in order. Returns what the cart now holds.

    Each shortage of an `InsufficientError` has a line's first key, and what that line could have had from all its keys.
    """
    if isinstance(lines, str | bytes | Mapping) or not isinstance(lines, Iterable):
        raise InvalidError(f"cart_source takes a list of lines, not {lines!r:.100}")
    words = [b"CART.SOURCE", name(cart), integer(version), integer(ttl_ms)]
    keys, first_keys = [words[1]], []
    for line in lines:
        head, its_keys = source_line(line)
        words += head + its_keys
        keys += its_keys
        first_keys.append(its_keys[0])
    return Command(words, _lines, writes=True, keys=keys, line_keys=first_keys)


def cart_extend(cart: Name, ttl_ms: int) -> Command[None]:
    """Makes a cart last at least that long from now."""
    return Command([b"CART.EXTEND", name(cart), integer(ttl_ms)], _nothing, writes=True)


def cart_commit(cart: Name, version: int, *, lines: Lines | None = None) -> Command[None]:
    """Sells all that a cart holds. With `lines`, it sells just those and releases the rest."""
    sold = [] if lines is None else pairs(lines)
    if lines is not None and not sold:
        raise InvalidError("the lines to sell are empty; leave them out to sell everything, or release the cart")
    return _with_lines([b"CART.COMMIT", name(cart), integer(version)], sold, _nothing)


def cart_sell(cart: Name, version: int, lines: Lines) -> Command[None]:
    """Sells these lines, and holds the rest under this higher version."""
    return _with_lines([b"CART.SELL", name(cart), integer(version)], pairs(lines), _nothing)


def cart_release(cart: Name) -> Command[None]:
    """Gives a cart up."""
    return Command([b"CART.RELEASE", name(cart)], _nothing, writes=True)


def cart_get(cart: Name) -> Command[Cart | None]:
    """Reads a cart. None means that there is none, or that it has been forgotten."""
    return Command([b"CART.GET", name(cart)], _cart)


def cart_list(start: Name, end: Name, *, limit: int | None = None) -> Command[list[OpenCart]]:
    """Lists the open carts whose names are from `start` up to `end`. An empty end is no bound."""
    words = [b"CART.LIST", name(start), name(end), *option(b"LIMIT", limit)]
    return Command(words, lambda reply: [OpenCart(text(cart[0]), *cart[1:3]) for cart in reply], keys=())


def feed_start(start: Name, end: Name) -> Command[str]:
    """Returns a cursor for the changes from now on, of the keys from `start` up to `end`. An empty end is no bound."""
    return Command([b"FEED.START", name(start), name(end)], text, keys=())


def feed_read(
    cursor: str, *, limit: int | None = None, wait_ms: int = 0, crosses: int | None = None
) -> Command[FeedPage]:
    """Reads the events after a cursor, and waits up to `wait_ms` for some. The wait is added to the timeout.

    With `crosses`, it reads only those that take `on_hand - held` from above that level to at most it, or back.
    """
    words = [b"FEED.READ", name(cursor), *option(b"LIMIT", limit), b"WAIT", integer(wait_ms)]
    words += option(b"CROSSES", crosses)
    return Command(words, lambda reply: FeedPage(text(reply[0]), _events(reply[1])), keys=(), wait=wait_ms / 1000)


def scan(start: Name, end: Name, *, limit: int | None = None) -> Command[list[Row]]:
    """Lists the keys from `start` up to `end`, as RANGE does. An empty end is no bound."""
    return Command([b"RANGE", name(start), name(end), *option(b"LIMIT", limit)], _rows, keys=())


def _with_lines(head: list[bytes], lines: list[bytes], parse: Callable[[Any], T]) -> Command[T]:
    line_keys = lines[::2]
    return Command(head + lines, parse, writes=True, keys=[head[1], *line_keys], line_keys=line_keys)


def _nothing(_reply: Any) -> None:
    return None


def _cart(reply: Any) -> Cart | None:
    if reply is None:
        return None
    state, version, last_tried, ms_left, lines = reply[:5]
    return Cart(state.decode(), version, last_tried, ms_left, _lines(lines))


def _lines(reply: Any) -> list[Line]:
    return [Line(text(key), quantity) for key, quantity in reply]


def _events(reply: Any) -> list[Event]:
    return [Event(text(e[0]), e[1], e[2], text(e[3]), text(e[4]), *e[5:10]) for e in reply]


def _rows(reply: Any) -> list[Row]:
    return [Row(text(key), Counts._make(value) if isinstance(value, list) else value) for key, value in reply]
