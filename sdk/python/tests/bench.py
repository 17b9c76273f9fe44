"""Times the package beside bare redis-py, in alternating runs, and checks every answer. Run it with make bench-sdk."""

import asyncio
import itertools
import statistics
import sys
import time
import uuid
from collections.abc import Awaitable, Callable
from typing import Any

import redis
import redis.asyncio

import larchkv
from larchkv import commands

ROUNDS, RUN_SECONDS, BATCH = 31, 0.1, 500
HOST, PORT = sys.argv[1].rsplit(":", 1)
SHOP = str(uuid.uuid4())
KEYS = [f"{SHOP}/{n}" for n in range(BATCH)]
serials = itertools.count()


def new_key() -> str:
    return f"{SHOP}/new/{next(serials)}"


async def result(value: Any) -> Any:
    """Lets one loop time both the blocking and the asyncio clients."""
    return await value if isinstance(value, Awaitable) else value


async def seconds_each(work: Callable[[], Any], expected: Any) -> float:
    begun, count = time.perf_counter(), 0
    while (took := time.perf_counter() - begun) < RUN_SECONDS:
        if (got := await result(work())) != expected:
            raise AssertionError(got)
        count += 1
    return took / count


async def compare(title: str, bare: Callable[[], Any], ours: Callable[[], Any], raw: Any, typed: Any) -> None:
    runs = [(await seconds_each(bare, raw), await seconds_each(ours, typed)) for _ in range(ROUNDS + 1)][1:]
    ratios = sorted(package / library for library, package in runs)
    library, package = (statistics.median(times) * 1e6 for times in zip(*runs, strict=True))
    spread = f"{statistics.median(ratios):.2f} ({ratios[0]:.2f} to {ratios[-1]:.2f})"
    print(f"{title:32} bare {library:7.0f} us   package {package:7.0f} us   ratio {spread}", flush=True)


async def compare_all(form: str, bare: Any, larch: Any) -> None:
    def pipeline(words: list[tuple[Any, ...]]) -> Any:
        pipe = bare.pipeline(transaction=False)
        for command in words:
            pipe.execute_command(*command)
        return pipe.execute()

    await result(larch.batch([commands.stock_add(key, 5, "delivery") for key in KEYS]))
    await compare(
        f"{form}, one read",
        lambda: bare.execute_command("STOCK.GET", KEYS[0], "SHORT"),
        lambda: larch.stock_get(KEYS[0]),
        [5, 0, 0],
        (5, 0, 0),
    )
    await compare(
        f"{form}, one write",
        lambda: bare.execute_command("STOCK.ADD", new_key(), 5, "delivery"),
        lambda: larch.stock_add(new_key(), 5, "delivery"),
        5,
        5,
    )
    await compare(
        f"{form}, batch of {BATCH} reads",
        lambda: pipeline([("STOCK.GET", key, "SHORT") for key in KEYS]),
        lambda: larch.batch([commands.stock_get(key) for key in KEYS]),
        [[5, 0, 0]] * BATCH,
        [(5, 0, 0)] * BATCH,
    )
    await compare(
        f"{form}, batch of {BATCH} writes",
        lambda: pipeline([("STOCK.ADD", new_key(), 5, "delivery") for _ in KEYS]),
        lambda: larch.batch([commands.stock_add(new_key(), 5, "delivery") for _ in KEYS]),
        [5] * BATCH,
        [5] * BATCH,
    )


async def main() -> None:
    with redis.Redis(host=HOST, port=int(PORT)) as bare, larchkv.Client(sys.argv[1]) as larch:
        await compare_all("blocking", bare, larch)
    async with redis.asyncio.Redis(host=HOST, port=int(PORT)) as bare_async, larchkv.AsyncClient(sys.argv[1]) as client:
        await compare_all("asyncio", bare_async, client)


if __name__ == "__main__":
    asyncio.run(main())
