"""Looks names up, without keeping a caller beyond its deadline."""

import ipaddress
import random
import socket
import threading
from concurrent.futures import Future

from ._io import Runtime


class Names:
    """A lookup cannot be interrupted, so it has a thread of its own. Callers that want the same name share it."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._latest: dict[str, Future[list[str]]] = {}
        self.failed: set[str] = set()  # The IP addresses whose latest connection could not be opened.

    async def look_up(self, host: str, timeout: float) -> list[str]:
        """Returns a host's IP addresses in random order, so that a retry may reach another of its nodes.

        Callers take them from the end, so those that have failed come first.
        """
        try:
            ipaddress.ip_address(host)
        except ValueError:
            lookup = self._latest.get(host)
            if not lookup or lookup.done():
                lookup = self._latest[host] = _begin_lookup(host)
            ips = await self._runtime.result(lookup, timeout)
            return sorted(random.sample(ips, len(ips)), key=lambda ip: ip not in self.failed)
        return [host]

    def known(self, host: str) -> list[str]:
        """Returns what the latest lookup of a host has found."""
        lookup = self._latest.get(host)
        return lookup.result() if lookup and lookup.done() and not lookup.exception() else []


def _begin_lookup(host: str) -> Future[list[str]]:
    lookup: Future[list[str]] = Future()
    lookup.set_running_or_notify_cancel()  # So one caller's cancellation does not end it for the others.

    def run() -> None:
        try:
            found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
            lookup.set_result([str(place[4][0]) for place in found])
        except Exception as failure:
            lookup.set_exception(failure)

    threading.Thread(target=run, name="larchkv", daemon=True).start()
    return lookup
