"""What commands return.

Keys, ids and names come back as `str`. Bytes that are not UTF-8 are kept as Python keeps them in file names, with the
"surrogateescape" handler, so such a string names the same key when it is passed back.
"""

from typing import Literal, NamedTuple

Status = Literal["APPLIED", "REFUSED", "HELD", "COMMITTED", "RELEASED", "EXPIRED"]
"""What became of an id or a hold."""


class Counts(NamedTuple):
    """A key's counts, from a command that does not report the shortfall."""

    on_hand: int
    held: int


class Stock(NamedTuple):
    """A key's counts. `shortfall` is what forced changes took beyond the units that were available."""

    on_hand: int
    held: int
    shortfall: int


class Line(NamedTuple):
    """A quantity of one key."""

    key: str
    quantity: int


class Hold(NamedTuple):
    """A live hold. A cart's line has the cart's name, and -1 for `ms_left`."""

    hold: str
    quantity: int
    ms_left: int


class Cart(NamedTuple):
    """A cart. Its lines are those that it holds, or that its commit sold."""

    state: Literal["OPEN", "COMMITTED", "RELEASED", "EXPIRED"]
    version: int
    last_tried: int
    ms_left: int
    lines: list[Line]


class OpenCart(NamedTuple):
    """A cart that has not ended. Its version is zero if none was granted."""

    name: str
    version: int
    ms_left: int


class Event(NamedTuple):
    """One change of a key's counts. `time` orders the key's events, and the last three fields follow the change."""

    key: str
    time: int
    wall_ms: int
    kind: str
    id: str
    on_hand_delta: int
    held_delta: int
    on_hand: int
    held: int
    shortfall: int


class FeedPage(NamedTuple):
    """Some events, and the cursor that follows them."""

    cursor: str
    events: list[Event]


class Row(NamedTuple):
    """A key, with its counts or its plain value."""

    key: str
    value: Counts | bytes
