"""A connection, with what it has learnt of its node."""

import math
import time
from collections.abc import Sequence
from typing import Any

from ._io import Address, Connection

# Writes share a date for this long, which spares a busy connection most of the commands that give one.
DATE_LASTS_SECONDS = 0.1
# A date is as early as its tick is old, and ticks come a tenth of the id window apart. So this leaves a write a fifth
# of the window for its repeats. A tick lasts for a minute at most, in case the window has been shortened.
TICK_LASTS_WINDOWS, LONGEST_TICK_SECONDS = 0.7, 60.0
# A node that has refused everything for this long may be cut off, and a new connection may reach another.
LONGEST_REFUSAL_SECONDS = 1.0


class Link:
    """Dates each write by the cluster's ticks, which count milliseconds, with CLIENT SENTAT.

    The node refuses a write whose date is so old that another copy may have been applied and forgotten. So none counts
    twice, though a proxy delivers it late, or this machine sleeps, or the id window changes. A date is never later
    than a tick that has been heard, since the ticks can stand still while our clock runs on.
    """

    def __init__(self, address: Address, connection: Connection) -> None:
        self.address, self.connection = address, connection
        self.date: int | None = None  # That of the latest writes. It is None if the node's release has no dates.
        self.served_at = self._date_lasts_until = -math.inf
        self._tick: int | None = None
        self._tick_heard_at = 0.0
        self._tick_lasts_seconds = 0.0
        self._refusing_since: float | None = None

    def hear_tick(self, tick: int) -> None:
        """Takes a tick that the node has just told."""
        self._tick, self._tick_heard_at = tick, time.monotonic()

    def hear_id_window(self, seconds: float) -> None:
        """Takes the id window that the node has just told."""
        self._tick_lasts_seconds = min(TICK_LASTS_WINDOWS * seconds, LONGEST_TICK_SECONDS)

    def forget_id_window(self) -> None:
        """Follows a sign that the window has been shortened. The next write asks for it."""
        self._tick_lasts_seconds = -1.0

    def has_old_tick(self) -> bool:
        """Reports whether a write that had the last tick for its date could not be repeated for long enough."""
        return self._tick is not None and time.monotonic() - self._tick_heard_at > self._tick_lasts_seconds

    def tick_at(self, moment: float) -> int:
        """Returns a tick that had been counted by a time of `time.monotonic`, give or take one period."""
        return max((self._tick or 0) - int(1000 * max(self._tick_heard_at - moment, 0)), 1)

    async def exchange_writes(
        self,
        commands: Sequence[Sequence[bytes]],
        first_date: int | None,
        replies: list[Any],
        patience: float,
        deadline: float,
    ) -> None:
        """Is `Connection.exchange` for commands among which are writes. Repeats bring the date of their first copy."""
        now = time.monotonic()
        if self._tick is None or (not first_date and now < self._date_lasts_until):
            return await self.connection.exchange(commands, replies, patience, deadline)
        self.date, self._date_lasts_until = first_date or self.tick_at(now), -math.inf
        dating = [b"CLIENT", b"SENTAT", b"%d" % self.date]
        try:
            await self.connection.exchange([dating, *commands], replies, patience, deadline)
        finally:
            tick = replies.pop(0) if replies else None
        if isinstance(tick, int):
            self.hear_tick(tick)
            if not first_date:
                self._date_lasts_until = now + DATE_LASTS_SECONDS

    def note_service(self, sent_at: float) -> None:
        """Follows an exchange in which some call got its answer."""
        self.served_at, self._refusing_since = sent_at, None

    def note_refusal(self, sent_at: float) -> None:
        """Follows an exchange in which no call did."""
        self._refusing_since = self._refusing_since or sent_at
        self._date_lasts_until = -math.inf  # The date may have been the reason.

    def long_refusal(self) -> float | None:
        """Returns since when the connection has only refused, if it should be given up for that."""
        since = self._refusing_since
        return since if since is not None and time.monotonic() - since >= LONGEST_REFUSAL_SECONDS else None
