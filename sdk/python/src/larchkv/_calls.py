"""One command through all its attempts, and what can truly be said of it at the end."""

from typing import Any

import redis

from . import errors
from ._wire import Command, error_class, shortages

# The cluster records nothing of these, so they say nothing of another copy of the command, which may apply even later.
_OF_ONE_ATTEMPT = (
    errors.InvalidError,
    errors.UnauthenticatedError,
    errors.ForbiddenError,
    errors.NoHoldError,
    errors.StaleError,
)
# These bring no id of their own, under which a WRONGTYPE could be recorded.
_ON_A_HOLD = (b"STOCK.COMMIT", b"STOCK.RELEASE", b"STOCK.EXTEND")
# A node begins so when it refuses a write for its date.
TOO_OLD = "TRYAGAIN sent too long ago"


class Call:
    """A command, and what has become of it.

    `doubted_since` is when the first copy of a write was sent that may have been applied without our learning of it.
    Nothing clears it: from then on, only a result or a recorded refusal is a definite outcome. `first_date` is
    that copy's date, if it had one; see `Link`.
    """

    __slots__ = ("command", "doubted_since", "ended", "first_date", "outcome")

    def __init__(self, command: Command[Any]) -> None:
        if not isinstance(command, Command):
            raise errors.InvalidError(f"{command!r:.100} is not a command; make one with larchkv.commands")
        self.command = command
        self.doubted_since: float | None = None
        self.first_date: int | None = None
        self.ended = False
        self.outcome: Any = None  # Once the call has ended, its result or its LarchError.

    def take_reply(self, reply: Any, sent_at: float, date: int | None) -> None:
        """Ends the call with a reply, unless the reply asks for another attempt."""
        if not isinstance(reply, redis.ResponseError):
            self.ended, self.outcome = True, self.command.parse(reply)
            return
        reason = str(reply).replace("\t", " ")
        kind = error_class(reason)
        if kind is errors.OutcomeUnknownError:
            self.doubt(sent_at, date)
        elif kind is None:
            self.doubt(sent_at, date)  # A code from a later release promises us nothing.
            self.give_up(errors.InvalidError(reason))
        elif kind in _OF_ONE_ATTEMPT or (kind is errors.WrongTypeError and self.command.words[0] in _ON_A_HOLD):
            self.give_up(kind(reason))
        elif self.doubted_since is not None and reason.startswith(TOO_OLD):
            self.give_up(errors.NotAppliedError("its id may be forgotten, so it is not safe to repeat; read the count"))
        elif kind is errors.InsufficientError:
            short = shortages(self.command, reason)
            self.ended, self.outcome = True, errors.InsufficientError(f"{self.command}: {reason}", short)
        elif kind is not errors.NotAppliedError:
            self.ended, self.outcome = True, kind(f"{self.command}: {reason}")

    def doubt(self, sent_at: float, date: int | None) -> None:
        """Notes that the copy which was sent at that time may have been applied."""
        if self.command.writes and self.doubted_since is None:
            self.doubted_since, self.first_date = sent_at, date

    def give_up(self, last: errors.LarchError) -> None:
        """Ends the call with what stopped its last attempt, unless an earlier attempt may have been applied."""
        self.ended = True
        if self.doubted_since is None:
            self.outcome = type(last)(f"{self.command}: {last}")
        else:
            self.outcome = errors.OutcomeUnknownError(f"{self.command} may have been applied; the last problem: {last}")
        self.outcome.__cause__ = last
