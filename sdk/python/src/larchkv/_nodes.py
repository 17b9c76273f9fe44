"""The nodes at a client's addresses: which cluster they belong to, and the connections to them."""

import contextlib
import functools
import math
import os
import random
import re
import ssl
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import redis

from ._io import FAILURES, Address, Runtime
from ._links import Link
from ._names import Names
from ._wire import Command, error_class, text
from .errors import InvalidError, LarchError, NotAppliedError, OtherClusterError, UnauthenticatedError

# Once most addresses have named their cluster, the others have this many seconds in which to contradict them.
SURVEY_GRACE = 0.5
# A sound node answers within 3.75 s, if only with TRYAGAIN or UNKNOWN. One that is silent for longer is frozen.
MAX_PATIENCE = 4.0
# A client that has left its home node looks so often, or up to twice as often, whether that serves again.
HOME_CHECK_SECONDS = 10.0
# It asks about so many of the keys that the home has last failed, since in a partition a node serves only some.
HOME_CHECK_KEYS = 8


class Greeting(NamedTuple):
    """What a node says of its cluster. The id window is in seconds, and zero if the node has yet to hear of it."""

    cluster_id: int
    id_window: float
    nodes: list[str]  # The HOST:PORT of each node's Redis port, be it dead or alive. Only a survey asks for them.


Answers = dict[Address, Greeting | LarchError]
Clusters = dict[tuple[Address, str], int]  # By an address, and one of its IP addresses.


def parse_addresses(addresses: str | Sequence[str]) -> list[Address]:
    """Reads a list of HOST:PORT, or one string of them with commas between."""
    if not isinstance(addresses, Iterable):
        raise InvalidError("the addresses must be a list of HOST:PORT, or one string with commas between")
    parsed = []
    for address in addresses.split(",") if isinstance(addresses, str) else addresses:
        try:
            url = urlsplit("//" + address.strip())
            if not url.hostname or not url.port or url.netloc != address.strip() or "@" in address:
                raise ValueError(address)
            url.hostname.encode("idna")  # This refuses a name that could never be looked up.
            parsed.append(Address(url.hostname, url.port))
        except (AttributeError, TypeError, ValueError):
            raise InvalidError("each address must be the HOST:PORT of a node's Redis port") from None
    if not parsed:
        raise InvalidError("there must be at least one address")
    return list(dict.fromkeys(parsed))


def describe_failure(address: Address, failure: Exception) -> LarchError:
    """Says why a node could not be used. A `NotAppliedError` may pass, and any other needs somebody to mend it."""
    message = f"{address}: {str(failure) or 'no reply in time'}"
    kind = error_class(str(failure)) if isinstance(failure, redis.ResponseError) else None
    if kind is UnauthenticatedError:
        return UnauthenticatedError(message)
    needs_tls = kind is InvalidError and "needs TLS" in message
    if needs_tls or isinstance(failure.__context__, ssl.SSLCertVerificationError):
        return InvalidError(message)
    return NotAppliedError(message)


class Nodes:
    """Lends connections, each of which has shown that it leads to the client's one cluster.

    A connection comes back only if every command on it has been answered. So a late reply reaches no other call.
    """

    def __init__(
        self,
        runtime: Runtime,
        addresses: str | Sequence[str],
        tls: ssl.SSLContext | None,
        token: str | None,
        cluster_id: str | None,
        max_connections: int,
    ) -> None:
        if tls is not None and not isinstance(tls, ssl.SSLContext):
            raise InvalidError("tls must be an ssl.SSLContext, as from ssl.create_default_context(cafile='ca.crt')")
        if token and not tls:
            raise InvalidError("a token needs tls, or it would be sent in the clear")
        if cluster_id is not None and not re.fullmatch("[0-9a-fA-F]{1,16}", cluster_id):
            raise InvalidError("cluster_id must be the id that larch status shows")
        if max_connections < 1:
            raise InvalidError("max_connections must be at least 1")
        self.addresses = parse_addresses(addresses)
        # The first is the client's home. So programs that have the same list spread over its nodes, and those that
        # lose one node spread over the others.
        random.shuffle(self.addresses)
        self.preferred = self.addresses[0]  # Where the next call begins.
        self.closed = False
        self.surveyed = False
        self._cluster_id = None if cluster_id is None else int(cluster_id, 16)
        token = token and token.strip()  # One that was read from a file may have its line's end.
        self._runtime, self._tls, self._token, self._max_connections = runtime, tls, token, max_connections
        # For a node that has answered nothing since, when the first cancelled attempt through it began.
        self._silent_since: dict[Address, float] = {}
        self._check_home_at: float | None = None
        self._unserved_keys: Sequence[bytes] = [b"larchkv"]
        self._begin_process()

    def _begin_process(self) -> None:
        self._idle: dict[Address, list[Link]] = {address: [] for address in self.addresses}
        self._names = Names(self._runtime)
        self._surveying = self._runtime.semaphore(1)
        self.in_use = self._runtime.semaphore(self._max_connections)  # A borrower holds a place in this.
        # This comes last, since another thread that sees it goes on to borrow a connection.
        self._pid = os.getpid()

    def forget_parent_process(self) -> None:
        """After a fork, gives up the connections and locks that belong to the parent."""
        if self._pid != os.getpid():
            self._begin_process()

    def after(self, address: Address) -> Address:
        """Returns the address to try after this one."""
        return self.addresses[(self.addresses.index(address) + 1) % len(self.addresses)]

    async def survey(self, patience: float, deadline: float) -> None:
        """Asks all addresses for their cluster, before the first command. The client keeps to it for good."""
        surveying = self._surveying

        async def ask_and_choose() -> LarchError | None:
            try:
                if not self.surveyed:
                    self._choose_cluster(*await self._ask_all(patience, deadline))
            except LarchError as error:
                return error
            finally:
                surveying.release()
            return None

        if not await surveying.acquire(deadline - time.monotonic()):
            raise NotAppliedError("no node has answered yet")
        # Beside a frozen node, a survey that each cancelled call began anew might never end.
        if problem := await self._runtime.shield(ask_and_choose()):
            raise problem

    async def _ask_all(self, patience: float, deadline: float) -> tuple[Answers, Clusters]:
        """Returns each address's best answer, and the cluster of every host that has greeted. A name may have many."""
        answers: Answers = {}
        clusters: Clusters = {}
        grace = min(SURVEY_GRACE, patience)

        async def ask_host(address: Address, ip: str) -> bool:
            """Reports whether it has greeted."""
            try:
                link, greeting = await self._connect(address, patience, deadline, b"nodes", ips=[ip])
            except LarchError as error:
                if not isinstance(error, NotAppliedError) and isinstance(answers.get(address), NotAppliedError):
                    answers[address] = error
                answers.setdefault(address, error)
                return False
            link.connection.abort()
            clusters[address, ip], answers[address] = greeting.cluster_id, greeting
            return True

        async def ask(address: Address) -> bool:
            """Reports whether most addresses have now answered."""
            try:
                ips = await self._names.look_up(address.host, min(patience, deadline - time.monotonic()))
            except FAILURES as failure:
                answers[address] = describe_failure(address, failure)
                return False
            await self._runtime.run_together([functools.partial(ask_host, address, ip) for ip in set(ips)], grace)
            return 2 * sum(isinstance(answer, Greeting) for answer in answers.copy().values()) > len(self.addresses)

        await self._runtime.run_together([functools.partial(ask, address) for address in self.addresses], grace)
        return answers.copy(), clusters.copy()  # A job that was left behind may still write to the originals.

    def _choose_cluster(self, answers: Answers, clusters: Clusters) -> None:
        greetings = {address: answer for address, answer in answers.items() if isinstance(answer, Greeting)}
        if len(set(clusters.values())) > 1:
            found = ", ".join(f"{address} at {ip} is of {cluster:x}" for (address, ip), cluster in clusters.items())
            raise OtherClusterError(
                f"the addresses belong to different clusters: {found}; mend them, or give cluster_id"
            )
        if not greetings:
            problems = [answer for answer in answers.values() if isinstance(answer, LarchError)]
            kinds = [type(problem) for problem in problems]
            kind = next((k for k in (UnauthenticatedError, NotAppliedError) if k in kinds), kinds[0])
            raise kind("; ".join(map(str, problems)))
        if self._cluster_id is None:
            self._check_majority(greetings, clusters)
        self.preferred = next(address for address in self.addresses if address in greetings)
        self._cluster_id = greetings[self.preferred].cluster_id
        self.surveyed = True

    def _check_majority(self, greetings: dict[Address, Greeting], greeted: Clusters) -> None:
        """Believes a cluster only if most addresses are its own: they say so, or it lists them among its nodes'.

        So a lone survivor is believed, since it knows the dead, and a stranger is not.
        """
        listed = {node for greeting in greetings.values() for node in greeting.nodes}

        def is_own(address: Address) -> bool:
            """A name is if half of its hosts are, since it may be of one machine with two addresses."""
            ips = self._names.known(address.host) or [address.host]
            own = [ip for ip in ips if (address, ip) in greeted or str(Address(ip, address.port)) in listed]
            return str(address) in listed or 2 * len(own) >= len(ips)

        unknown = [str(address) for address in self.addresses if not is_own(address)]
        if 2 * len(unknown) >= len(self.addresses):
            address, greeting = next(iter(greetings.items()))
            raise NotAppliedError(
                f"{address} is of cluster {greeting.cluster_id:x}, which may be a stranger: it has no node at "
                f"{', '.join(unknown)}, and none answers there; give cluster_id, or take those off the list"
            )

    def note_unserved(self, address: Address | None, command: Command[Any]) -> None:
        """Follows an attempt through a node that has not ended a command."""
        if address == self.addresses[0]:
            self._unserved_keys = [*command.keys, *command.line_keys][:HOME_CHECK_KEYS] or self._unserved_keys

    def consider_going_home(self) -> None:
        """Has a client that is away return, once its home serves. Restarts would otherwise sweep all clients together.

        The check is made in the background, so that no call waits for a node that is still frozen or cut off.
        """
        if self.preferred == self.addresses[0]:
            self._check_home_at = None
        elif (due := self._check_home_at) is None or time.monotonic() >= due:
            self._check_home_at = time.monotonic() + random.uniform(HOME_CHECK_SECONDS / 2, HOME_CHECK_SECONDS)
            if due is not None:
                self._runtime.spawn(self._check_home())

    async def _check_home(self) -> None:
        home, deadline = self.addresses[0], time.monotonic() + MAX_PATIENCE
        replies: list[Any] = []
        with contextlib.suppress(*FAILURES, LarchError):
            link, _ = await self._connect(home, MAX_PATIENCE, deadline)
            try:
                checks = [[b"STOCK.STATUS", key, b"home"] for key in self._unserved_keys]
                await link.connection.exchange(checks, replies, MAX_PATIENCE, deadline)
            finally:
                link.connection.abort()
            # A token with a prefix may get NOPERM. But then the node has just had a second node vouch for that token.
            refusals = {error_class(str(reply)) for reply in replies if isinstance(reply, redis.ResponseError)}
            if refusals.isdisjoint([NotAppliedError, UnauthenticatedError]):
                self.preferred = home

    async def borrow(self, address: Address, patience: float, deadline: float) -> Link:
        """Returns a connection for the caller alone, who must give it back or abort it."""
        for link in self._take_idle(address):
            if link.connection.is_sound():
                return link
            link.connection.abort()
        return (await self._connect(address, patience, deadline))[0]

    def _take_idle(self, address: Address) -> Iterator[Link]:
        with contextlib.suppress(IndexError):  # Another thread may take the last one at any moment.
            while True:
                yield self._idle[address].pop()

    def give_back(self, link: Link) -> None:
        """Takes a connection on which nothing is unanswered."""
        self._silent_since.pop(link.address, None)
        self._idle[link.address].append(link)
        if self.closed:
            self._drop_idle(link.address)
        elif (refusing_since := link.long_refusal()) is not None:
            self._drop_idle(link.address, unless_served_after=refusing_since)  # They may all lead to the same node.

    def note_cancelled(self, address: Address, begun_at: float, patience: float) -> None:
        """Adds up the silence of cancelled attempts, each of which may be too short to show that a node is frozen."""
        if time.monotonic() - self._silent_since.setdefault(address, begun_at) >= patience:
            self.note_failure(address)

    def note_failure(self, address: Address) -> None:
        """Turns later calls away from a node that has failed, and closes the idle connections to it."""
        self._silent_since.pop(address, None)
        self._drop_idle(address)
        if self.preferred == address:
            self.preferred = self.after(address)

    def close(self) -> None:
        """Closes the idle connections, and each of the others when it comes back."""
        self.closed = True
        for address in self.addresses:
            self._drop_idle(address)

    def _drop_idle(self, address: Address, unless_served_after: float = math.inf) -> None:
        for link in list(self._take_idle(address)):
            if link.served_at > unless_served_after:
                self._idle[address].append(link)
            else:
                link.connection.abort()

    async def _connect(
        self, address: Address, patience: float, deadline: float, *sections: bytes, ips: list[str] | None = None
    ) -> tuple[Link, Greeting]:
        """Connects to one of some IP addresses, or of all the host's. It passes over those of another cluster."""
        try:
            ips = ips or await self._names.look_up(address.host, min(patience, deadline - time.monotonic()))
            while True:
                link = await self._open(address, ips, min(time.monotonic() + patience, deadline))
                try:
                    return link, await self.greet(link, patience, deadline, *sections)
                except BaseException as failure:
                    link.connection.abort()
                    if not ips or not isinstance(failure, OtherClusterError):
                        raise
        except FAILURES as failure:
            raise describe_failure(address, failure) from failure

    async def _open(self, address: Address, ips: list[str], deadline: float) -> Link:
        """Takes IP addresses from a list until one connects. Each leaves half the time to the rest."""
        while True:
            connection = self._runtime.connection(address, self._tls, self._token)
            ip = ips.pop()
            try:
                await connection.open(ip, (time.monotonic() + deadline) / 2 if ips else deadline)
                self._names.failed.discard(ip)
                return Link(address, connection)
            except BaseException as failure:
                connection.abort()
                untrusted = isinstance(failure.__context__, ssl.SSLCertVerificationError)
                self._names.failed.add(ip)
                unreachable = isinstance(failure, (redis.ConnectionError, redis.TimeoutError, OSError))
                if not ips or untrusted or not unreachable:
                    raise

    async def greet(self, link: Link, patience: float, deadline: float, *sections: bytes) -> Greeting:
        """Asks a node about its cluster, with any further sections of INFO. It refuses any cluster but the client's."""
        address = link.address
        replies: list[Any] = []
        await link.connection.exchange([[b"INFO", b"server", *sections]], replies, patience, deadline)
        if isinstance(replies[0], redis.ResponseError):
            raise replies[0]
        info = replies[0] if isinstance(replies[0], bytes) else b""
        cluster_id = re.search(rb"larch_cluster_id:([0-9a-f]+)", info)
        id_window_ms = re.search(rb"larch_id_window_ms:(\d+)", info)
        if not cluster_id or not id_window_ms:
            raise OtherClusterError(f"{address} names no cluster: it is not a Larch node, or needs an upgrade")
        if tick := re.search(rb"larch_tick:(\d+)", info):
            link.hear_tick(int(tick[1]))
        nodes = re.search(r"larch_nodes:(\S+)", text(info))
        greeting = Greeting(int(cluster_id[1], 16), int(id_window_ms[1]) / 1000, nodes[1].split(",") if nodes else [])
        link.hear_id_window(greeting.id_window)
        if self._cluster_id not in (None, greeting.cluster_id):
            raise OtherClusterError(f"{address} is of cluster {greeting.cluster_id:x}, not {self._cluster_id:x}")
        return greeting
