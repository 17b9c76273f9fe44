"""The client for Larch, a replicated store of stock counts and holds.

`Client` blocks, and `AsyncClient` is for asyncio. Each has a method for every function of `commands`.
"""

from . import commands
from ._clients import AsyncClient, Client
from ._wire import Command, Lines, Name, SourceLine
from .errors import (
    ClosedError,
    CommittedError,
    ConflictError,
    ExpiredError,
    ForbiddenError,
    InsufficientError,
    InvalidError,
    LarchError,
    MismatchError,
    NoHoldError,
    NotAppliedError,
    OtherClusterError,
    OutcomeUnknownError,
    RefusedError,
    ReleasedError,
    Shortage,
    StaleError,
    TrimmedError,
    UnauthenticatedError,
    WrongTypeError,
)
from .results import Cart, Counts, Event, FeedPage, Hold, Line, OpenCart, Row, Status, Stock

__all__ = [
    "AsyncClient",
    "Cart",
    "Client",
    "ClosedError",
    "Command",
    "CommittedError",
    "ConflictError",
    "Counts",
    "Event",
    "ExpiredError",
    "FeedPage",
    "ForbiddenError",
    "Hold",
    "InsufficientError",
    "InvalidError",
    "LarchError",
    "Line",
    "Lines",
    "MismatchError",
    "Name",
    "NoHoldError",
    "NotAppliedError",
    "OpenCart",
    "OtherClusterError",
    "OutcomeUnknownError",
    "RefusedError",
    "ReleasedError",
    "Row",
    "Shortage",
    "SourceLine",
    "StaleError",
    "Status",
    "Stock",
    "TrimmedError",
    "UnauthenticatedError",
    "WrongTypeError",
    "commands",
]
