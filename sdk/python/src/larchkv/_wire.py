"""Turns arguments into the words of a command, and replies into values and errors."""

import operator
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Generic, NotRequired, TypedDict, TypeVar

from . import errors

T_co = TypeVar("T_co", covariant=True)

Name = str | bytes
"""A key, an id, or the name of a hold or a cart."""

Lines = Mapping[str, int] | Mapping[bytes, int] | Iterable[tuple[Name, int]]
"""Keys with their quantities."""


class SourceLine(TypedDict):
    """A quantity, and the keys to take it from, in order.

    `min` is the fewest units that will do, which is all of them by default. The line takes no unit that would leave
    fewer than `keep` available on a key.
    """

    quantity: int
    keys: Iterable[Name]
    min: NotRequired[int]
    keep: NotRequired[int]


# A node hangs up on a command beyond these bounds, which would look like a failure of that node.
MAX_WORDS = 16_384
MAX_BYTES = 4 << 20


class Command(Generic[T_co]):
    """A command that has not been sent, for a client's `run` or `batch`. The functions of `commands` make them."""

    __slots__ = ("keys", "line_keys", "parse", "wait", "words", "writes")

    def __init__(
        self,
        words: Sequence[bytes],
        parse: Callable[[Any], T_co],
        *,
        writes: bool = False,
        keys: Sequence[bytes] | None = None,
        line_keys: Sequence[bytes] = (),
        wait: float = 0,
    ) -> None:
        if len(words) > MAX_WORDS or len(b"".join(words)) > MAX_BYTES:
            raise errors.InvalidError(f"a command can have at most {MAX_WORDS} words and {MAX_BYTES} bytes")
        self.words = words
        self.parse = parse
        self.writes = writes
        self.keys = words[1:2] if keys is None else keys  # The keys and cart names by which a batch orders it.
        self.line_keys = line_keys  # A refusal names these by number.
        self.wait = wait  # The seconds for which a sound node may put off its reply.

    def __repr__(self) -> str:
        return " ".join([self.words[0].decode(), *(repr(text(word[:100])) for word in self.words[1:2])])


def name(value: Name) -> bytes:
    """Encodes a key, an id or a name."""
    if isinstance(value, str):
        try:
            return value.encode("utf-8", "surrogateescape")
        except UnicodeEncodeError:
            raise errors.InvalidError(f"{value!r:.100} is not valid Unicode") from None
    if isinstance(value, bytes):
        return value
    raise errors.InvalidError(f"a key, id or name must be str or bytes, not {value!r:.100}")


def integer(value: int) -> bytes:
    """Encodes a number. A float is refused, since it may have been rounded, and so is a bool."""
    if type(value) is int:
        return b"%d" % value
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise errors.InvalidError(f"a number must be an int, not {value!r:.100}")
    return b"%d" % operator.index(value)


def option(word: bytes, value: int | None) -> list[bytes]:
    """Encodes an optional number behind its word."""
    return [] if value is None else [word, integer(value)]


def flag(word: bytes, value: bool) -> list[bytes]:
    """Encodes an optional word."""
    if not isinstance(value, bool):
        raise errors.InvalidError(f"{word.decode().lower()} must be True or False, not {value!r:.100}")
    return [word] if value else []


def pairs(lines: Lines) -> list[bytes]:
    """Encodes lines as a key, a quantity, a key, and so on."""
    if isinstance(lines, str | bytes):  # An empty one would pass for no lines.
        raise errors.InvalidError("lines must be a mapping, or pairs of a key and a quantity, and not text")
    given: Iterable[tuple[Name, int]] = lines.items() if isinstance(lines, Mapping) else lines
    try:
        return [word for key, quantity in given for word in (name(key), integer(quantity))]
    except (TypeError, ValueError) as error:
        raise errors.InvalidError("lines must be a mapping, or pairs of a key and a quantity") from error


def source_line(line: SourceLine) -> tuple[list[bytes], list[bytes]]:
    """Encodes a line as the words before its keys, and its keys. A misspelt `keep` must not go unnoticed."""
    if not isinstance(line, Mapping) or not {"quantity", "keys"} <= set(line) <= {"quantity", "keys", "min", "keep"}:
        raise errors.InvalidError(f"a line has quantity and keys, and may have min and keep, unlike {line!r:.100}")
    given = line["keys"]
    is_ordered = isinstance(given, Iterable) and not isinstance(given, str | bytes | set | frozenset)
    keys = [name(key) for key in given] if is_ordered else []
    if not keys:
        raise errors.InvalidError(f"a line's keys must be a list of one or more, not {given!r:.100}")
    options = option(b"MIN", line.get("min")) + option(b"KEEP", line.get("keep"))
    return [b"LINE", integer(line["quantity"]), *options, b"FROM", integer(len(keys))], keys


def text(raw: bytes) -> str:
    """Decodes a name, such that `name` gives the same bytes back."""
    return raw.decode("utf-8", "surrogateescape")


_ERRORS_BY_CODE: dict[str, type[errors.LarchError]] = {
    kind.code: kind
    for kind in vars(errors).values()
    if isinstance(kind, type) and issubclass(kind, errors.LarchError) and hasattr(kind, "code")
}


def error_class(reply: str) -> type[errors.LarchError] | None:
    """Returns the class of an error reply, which begins with its code and then a space or a tab."""
    return _ERRORS_BY_CODE.get(re.split(r"\s", reply, maxsplit=1)[0])


def shortages(command: Command[Any], reply: str) -> list[errors.Shortage]:
    """Reads "INSUFFICIENT 3 available", or "INSUFFICIENT line 2 has 0, line 5 has 1"."""
    if single := re.match(r"INSUFFICIENT\s(\d+) available", reply):
        return [errors.Shortage(text(command.keys[0]), int(single[1]))]
    return [
        errors.Shortage(text(command.line_keys[int(line) - 1]), int(available))
        for line, available in re.findall(r"line (\d+) has (\d+)", reply)
    ]
