"""Looks names up, without keeping a caller beyond its deadline."""

import contextlib
import ipaddress
import random
import socket
import threading
from concurrent.futures import Future

from ._io import Runtime

# A host that has been found before waits so many seconds for a new lookup, and then goes by the last. A silent name
# server can make every lookup take longer than any attempt may.
LOOKUP_GRACE = 0.25


class Names:
    """A lookup cannot be interrupted, so it has a thread of its own. Callers that want the same name share it."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._latest: dict[str, Future[None]] = {}
        self._found: dict[str, list[str]] = {}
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
                lookup = self._latest[host] = self._begin_lookup(host)
            if host in self._found:
                with contextlib.suppress(TimeoutError):
                    await self._runtime.result(lookup, min(LOOKUP_GRACE, timeout / 2))
            else:
                await self._runtime.result(lookup, timeout)
            ips = self._found[host]
            return sorted(random.sample(ips, len(ips)), key=lambda ip: ip not in self.failed)
        return [host]

    def known(self, host: str) -> list[str]:
        """Returns what the latest lookup of a host that succeeded has found."""
        return self._found.get(host, [])

    def _begin_lookup(self, host: str) -> Future[None]:
        lookup: Future[None] = Future()
        lookup.set_running_or_notify_cancel()  # So one caller's cancellation does not end it for the others.

        def run() -> None:
            try:
                found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
                self._found[host] = [str(place[4][0]) for place in found]
                lookup.set_result(None)
            except Exception as failure:
                lookup.set_exception(failure)

        threading.Thread(target=run, name="larchkv", daemon=True).start()
        return lookup
