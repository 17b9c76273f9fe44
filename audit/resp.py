"""A Redis client that notes when each command left, and when and how it was answered."""

import collections
import itertools
import socket
import threading
import time
from dataclasses import dataclass

now = time.monotonic


class Status(str):
    """A simple string, such as OK. Bulk strings are plain str, one character a byte."""


class Error(str):
    """An error reply."""


@dataclass(eq=False)
class Call:
    command: tuple
    sent: float
    connection: int
    position: int  # Orders the calls of one connection.
    answered: float = None
    reply: object = None

    @property
    def code(self):
        """The error's first word, or None. No answer at all means the same as UNKNOWN."""
        if self.answered is None:
            return "UNKNOWN"
        return self.reply.split()[0] if isinstance(self.reply, Error) else None

    @property
    def in_doubt(self):
        return self.code in ("UNKNOWN", "STALE")

    @property
    def definite(self):
        return not self.in_doubt and self.code != "TRYAGAIN"

    @property
    def answer(self):
        """The reply, with an error cut down to its code."""
        return self.code or self.reply

    def __str__(self):
        end = f"{self.answered:.4f}" if self.answered else "never"
        return f"{self.sent:.4f}..{end} c{self.connection} {' '.join(self.command)[:100]!r} -> {self.reply!r:.200}"


def encode(command):
    parts = [f"*{len(command)}\r\n"] + [f"${len(word)}\r\n{word}\r\n" for word in command]
    return "".join(parts).encode("latin-1")


def decode(stream):
    line = stream.readline().decode("latin-1")
    if not line.endswith("\r\n"):
        raise EOFError
    kind, text = line[0], line[1:-2]
    if kind == "+":
        return Status(text)
    if kind == "-":
        return Error(text)
    if kind == ":":
        return int(text)
    if kind == "_" or text == "-1":
        return None
    if kind in "$=":
        body = stream.read(int(text) + 2)
        if len(body) < int(text) + 2:
            raise EOFError
        return body[:-2].decode("latin-1")
    if kind == "*":
        return [decode(stream) for _ in range(int(text))]
    if kind == "%":
        return {decode(stream): decode(stream) for _ in range(int(text))}
    return Error(f"UNPARSED {line!r}")


def dial(address):
    host, port = address.rsplit(":", 1)
    sock = socket.create_connection((host, int(port)), timeout=5)
    sock.settimeout(None)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return sock


class Connection:
    """A thread of its own reads the replies, so even those that nobody waits for any more are noted."""

    numbers = itertools.count(1)

    def __init__(self, address, calls):
        self.sock = dial(address)
        self.calls = calls
        self.number = next(self.numbers)
        self.positions = itertools.count()
        self.waiting = collections.deque()
        self.changed = threading.Condition()
        self.broken = self.abandoned = False
        threading.Thread(target=self._read, daemon=True).start()

    def send(self, commands):
        calls = [Call(tuple(map(str, c)), now(), self.number, next(self.positions)) for c in commands]
        self.calls.extend(calls)
        self.waiting.extend(calls)
        try:
            self.sock.sendall(b"".join(encode(call.command) for call in calls))
        except OSError:
            self.close()
        return calls

    def wait(self, timeout):
        """Reports whether everything sent has been answered."""
        with self.changed:
            self.changed.wait_for(lambda: self.broken or not self.waiting, timeout)
        return not self.waiting

    def abandon(self):
        """Closes the connection once the last reply has come."""
        self.abandoned = True

    def close(self):
        try:
            self.sock.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def _read(self):
        with self.sock, self.sock.makefile("rb") as stream:
            while not self.broken and (self.waiting or not self.abandoned):
                try:
                    reply = decode(stream)
                    if not self.waiting:
                        raise RuntimeError(f"{self.sock.getpeername()} sent {self.sock.getsockname()} {reply!r} unasked")
                    self.waiting[0].reply = reply
                    self.waiting[0].answered = now()
                    self.waiting.popleft()
                except (OSError, EOFError):
                    self.broken = True
                if self.broken or not self.waiting:
                    with self.changed:
                        self.changed.notify_all()


def exchange(address, commands, calls, timeout=10):
    """Pipelines the commands on a new connection. Returns their calls: none, if it could not connect."""
    try:
        connection = Connection(address, calls)
    except OSError:
        return []
    sent = connection.send(commands)
    connection.wait(timeout)
    connection.close()
    return sent
