"""Sends commands until each has an outcome: through which node, how often, and for how long."""

import math
import random
import sys
import time
from collections.abc import Iterable, Iterator
from typing import Any

from ._batches import waves
from ._calls import TOO_OLD, Call
from ._io import FAILURES, Address, Runtime
from ._links import Link
from ._nodes import MAX_PATIENCE, Nodes, describe_failure
from ._wire import MAX_WORDS, Command
from .errors import ClosedError, InvalidError, LarchError, NotAppliedError, OutcomeUnknownError

FIRST_PAUSE, LONGEST_PAUSE = 0.01, 0.5
# A retry needs a quarter longer than the refusal before it took, and some spare time: this, or a fifth of the timeout.
MAX_SPARE_TIME = 0.5


def checked_timeout(timeout: float) -> float:
    """Refuses a timeout that is not a positive number of seconds."""
    if not isinstance(timeout, int | float) or not 0 < timeout < math.inf:
        raise InvalidError(f"the timeout must be a positive number of seconds, not {timeout!r}")
    return min(timeout, sys.maxsize)  # A larger int might not fit in a float.


async def send_one(runtime: Runtime, nodes: Nodes, command: Command[Any], timeout: float) -> Any:
    """Returns a command's result, or raises its error."""
    call = Call(command)
    await Sender(runtime, nodes, timeout, command.wait).settle([call])
    if isinstance(call.outcome, LarchError):
        raise call.outcome
    return call.outcome


async def send_batch(
    runtime: Runtime, nodes: Nodes, commands: Iterable[Command[Any]], timeout: float, ordered: bool
) -> list[Any]:
    """Returns each command's result or error."""
    if not isinstance(commands, Iterable):
        raise InvalidError("a batch takes a list of commands")
    calls = [Call(command) for command in commands]
    sender = Sender(runtime, nodes, timeout, sum(call.command.wait for call in calls))
    last_sent: list[Call] = []
    blocked = False
    for wave in waves(calls) if ordered else [calls]:
        blocked = blocked or any(isinstance(call.outcome, (NotAppliedError, OutcomeUnknownError)) for call in last_sent)
        if blocked:
            for call in wave:
                call.give_up(NotAppliedError("not sent, since an earlier command of its batch got no definite answer"))
        elif wave:
            await sender.settle(wave)
            last_sent = wave
    return [call.outcome for call in calls]


def _pipelines(calls: list[Call]) -> Iterator[list[Call]]:
    """Bounds what is sent before any reply is read, since a node stops reading while its replies lie unread."""
    first = words = 0
    for i, call in enumerate(calls):
        words += len(call.command.words)
        if words > MAX_WORDS:
            yield calls[first:i]
            first, words = i, len(call.command.words)
    yield calls[first:]


class Sender:
    """The attempts of one command or batch, which share a deadline."""

    def __init__(self, runtime: Runtime, nodes: Nodes, timeout: float, wait: float) -> None:
        self._runtime, self._nodes = runtime, nodes
        # Even a short timeout leaves time for a second node, if there is one.
        self._patience = min(MAX_PATIENCE, timeout / 2 if len(nodes.addresses) > 1 else timeout)
        self._spare_time = min(MAX_SPARE_TIME, timeout / 5)
        self._wait = max(wait, 0)
        self._deadline = time.monotonic() + timeout + self._wait
        self._address: Address | None = None  # The node of the next attempt, if not the one that the client prefers.
        self._refusal_took = 0.0  # How long the latest TRYAGAIN or UNKNOWN took to come.

    async def settle(self, calls: list[Call]) -> None:
        """Ends every one of some calls, which may take effect in any order."""
        self._nodes.forget_parent_process()
        pause = FIRST_PAUSE
        unusable: set[Address] = set()  # These nodes have refused the token, or are of another cluster.
        problem: LarchError | None = None
        while True:
            try:
                return await self._attempt(calls)
            except LarchError as error:
                # A survey that the deadline has cut short says less than the one before it.
                is_late = not self._has_time_after(FIRST_PAUSE, calls)
                if problem is None or self._nodes.surveyed or not is_late or not isinstance(error, NotAppliedError):
                    problem = error
            calls = [call for call in calls if not call.ended]
            if isinstance(problem, ClosedError):
                break
            for call in calls[:1]:
                self._nodes.note_unserved(self._address, call.command)
            if not isinstance(problem, NotAppliedError):
                # Without an address, it is the survey that has failed, which speaks for all of them.
                unusable.update([self._address] if self._address else self._nodes.addresses)
                if len(unusable) == len(self._nodes.addresses):
                    break
                problem = NotAppliedError(str(problem))
            self._address = self._address and self._nodes.after(self._address)
            delay, pause = random.uniform(pause / 2, pause), min(2 * pause, LONGEST_PAUSE)
            if not self._has_time_after(delay, calls):
                self._nodes.preferred = self._address or self._nodes.preferred
                break
            await self._runtime.sleep(delay)
        for call in calls:
            call.give_up(problem)

    def _has_time_after(self, delay: float, calls: list[Call]) -> bool:
        """Reports whether to retry. An attempt that the deadline cut short would turn "not applied" into "unknown"."""
        is_certain = any(call.command.writes and call.doubted_since is None for call in calls)
        needed = 1.25 * self._refusal_took + self._spare_time if is_certain and self._refusal_took else 0
        return time.monotonic() + delay + needed < self._deadline

    async def _attempt(self, calls: list[Call]) -> None:
        """Sends the calls through one node, and raises the reason if any of them has not ended."""
        nodes, in_use = self._nodes, self._nodes.in_use
        if not nodes.surveyed and not nodes.closed:
            await nodes.survey(self._patience, self._deadline)
        # A read that waits for the feed takes no place, or idle feeds would keep all other calls waiting.
        if not self._wait and not await in_use.acquire(self._deadline - time.monotonic()):
            raise NotAppliedError("all of max_connections stayed in use")
        is_retry = self._address is not None
        address = self._address = self._address or nodes.preferred
        begun_at = time.monotonic()
        try:
            if nodes.closed:
                raise ClosedError("the client is closed")
            nodes.consider_going_home()
            link = await nodes.borrow(address, self._patience, self._deadline)
            try:
                refusal = await self._send_all(link, calls)
            except BaseException:  # That includes a cancellation, after which a reply may still come.
                link.connection.abort()
                raise
            nodes.give_back(link)
        except (*FAILURES, LarchError) as failure:
            if time.monotonic() < self._deadline:  # A timeout that merely ran out is no fault of the node's.
                nodes.note_failure(address)
            raise failure if isinstance(failure, LarchError) else describe_failure(address, failure) from None
        except BaseException:
            nodes.note_cancelled(address, begun_at, self._patience + self._wait)
            raise
        finally:
            if not self._wait:
                in_use.release()
        if refusal:
            raise NotAppliedError(f"{address}: {refusal}")
        if is_retry:
            nodes.preferred = address

    async def _send_all(self, link: Link, calls: list[Call]) -> str | None:
        """Sends each call at most once, and returns why some have not ended, if so."""
        id_window = 0.0
        if any(call.doubted_since is not None for call in calls):
            # The window is asked for afresh, since an operator can shorten it at any time.
            id_window = (await self._nodes.greet(link, self._patience, self._deadline)).id_window
            if not id_window:
                link.note_refusal(time.monotonic())
                return "the node has yet to hear of the id window"
        elif link.has_old_tick() and any(call.command.writes for call in calls):
            await self._nodes.greet(link, self._patience, self._deadline)  # A repeat cannot mend an old date.
        refusal = None
        for pipeline in _pipelines(calls):
            sent_at = time.monotonic()
            if sent_at >= self._deadline:
                return refusal or "the timeout passed before it could be sent"
            if id_window:
                pipeline = _within_window(pipeline, sent_at - id_window / 2)
            if pipeline:
                refusal = await self._send(link, pipeline, sent_at) or refusal
        return refusal

    async def _send(self, link: Link, calls: list[Call], sent_at: float) -> str | None:
        """Sends one pipeline, and returns a reply that asks for another attempt, if any does."""
        words, patience = [call.command.words for call in calls], self._patience + self._wait
        replies: list[Any] = []
        refusal = None
        try:
            if any(call.command.writes for call in calls):
                await link.exchange_writes(words, _first_date(calls, link), replies, patience, self._deadline)
            else:
                await link.connection.exchange(words, replies, patience, self._deadline)
        finally:
            for call, reply in zip(calls, replies, strict=False):
                call.take_reply(reply, sent_at, link.date)
                if not call.ended:
                    refusal = str(reply).replace("\t", " ")
            for call in calls[len(replies) :]:
                call.doubt(sent_at, link.date)
        if refusal:
            self._refusal_took = time.monotonic() - sent_at
            if refusal.startswith(TOO_OLD):
                link.forget_id_window()
        if refusal and not any(call.ended for call in calls):
            link.note_refusal(sent_at)
        else:
            link.note_service(sent_at)
        return refusal


def _first_date(calls: list[Call], link: Link) -> int | None:
    """Returns the date of the oldest copy that is in doubt, if any is."""
    dates = [call.first_date or link.tick_at(call.doubted_since) for call in calls if call.doubted_since is not None]
    return min(dates, default=None)


def _within_window(calls: list[Call], oldest: float) -> list[Call]:
    """Ends the calls that were in doubt before a time, because a repeat of a forgotten id would apply again."""
    for call in calls:
        if call.doubted_since is not None and call.doubted_since < oldest:
            call.give_up(
                NotAppliedError("half of the id window has passed, so it is not safe to repeat; read the count")
            )
    return [call for call in calls if not call.ended]
