"""How commands fail. Each error speaks for all the attempts of its call, and not only for the last."""

from collections.abc import Sequence
from typing import ClassVar, NamedTuple


class LarchError(Exception):
    """The base of all errors. `code` is the word that the Redis port has for the error, if it has one."""

    code: ClassVar[str]
    may_have_applied: ClassVar[bool] = False


class NotAppliedError(LarchError):
    """No node served the command in time. It was not applied, and never will be."""

    code = "TRYAGAIN"


class OutcomeUnknownError(LarchError):
    """The write may have been applied, or may yet be. To find out, repeat it with the same id within the id window."""

    code = "UNKNOWN"
    may_have_applied = True


class StaleError(LarchError):
    """The write was held up for longer than the id window. It may have been applied, and must not be repeated."""

    code = "STALE"
    may_have_applied = True


class InvalidError(LarchError):
    """An argument is wrong, or a count would overflow."""

    code = "ERR"


class UnauthenticatedError(LarchError):
    """The cluster wants a token, or another one."""

    code = "NOAUTH"


class ForbiddenError(LarchError):
    """The token does not allow the command."""

    code = "NOPERM"


class OtherClusterError(LarchError):
    """The addresses belong to different clusters, or none belongs to the cluster that the client keeps to."""

    code = "OTHERCLUSTER"


class ClosedError(LarchError):
    """The client was closed before the command was applied."""

    code = "CLOSED"


class RefusedError(LarchError):
    """The cluster's definite answer is no."""


class Shortage(NamedTuple):
    """How many units a command could have had of a key."""

    key: str
    available: int


class InsufficientError(RefusedError):
    """Too few units are available. `shortages` has at least one of the keys that are short."""

    code = "INSUFFICIENT"

    def __init__(self, message: str, shortages: Sequence[Shortage] = ()) -> None:
        super().__init__(message)
        self.shortages = list(shortages)


class MismatchError(RefusedError):
    """The count is not the one expected, or the cart has another version or holds too few."""

    code = "MISMATCH"


class ConflictError(RefusedError):
    """The id, hold or version was used before with other arguments."""

    code = "CONFLICT"


class ExpiredError(RefusedError):
    """The hold or cart has run out."""

    code = "EXPIRED"


class ReleasedError(RefusedError):
    """The hold or cart was released."""

    code = "RELEASED"


class CommittedError(RefusedError):
    """The hold or cart was already sold."""

    code = "COMMITTED"


class NoHoldError(RefusedError):
    """There is no such hold or cart. It may have been sold and forgotten, longer ago than the id window."""

    code = "NOHOLD"


class WrongTypeError(RefusedError):
    """The key holds a plain value."""

    code = "WRONGTYPE"


class TrimmedError(RefusedError):
    """Events after the cursor are gone. Start a new feed, and then read the counts afresh."""

    code = "TRIMMED"
