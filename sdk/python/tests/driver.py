"""Runs the requests of the tests in sdk/test through the package. driver_test.go describes them."""

import asyncio
import json
import ssl
import sys
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import larchkv

C = TypeVar("C")
Json = dict[str, Any]
output_lock = threading.Lock()


def decode(line: str) -> Any:
    return json.loads(line, object_hook=lambda value: value["bytes"].encode("latin-1") if "bytes" in value else value)


def encode(value: Any) -> Any:
    match value:
        case bytes():
            return {"bytes": value.decode("latin-1")}
        case str() if any("\udc80" <= character <= "\udcff" for character in value):
            return encode(value.encode("utf-8", "surrogateescape"))
        case list():
            return [encode(item) for item in value]
        case tuple():
            return {field: encode(getattr(value, field)) for field in value._fields}  # type: ignore[attr-defined]
    return value


def outcome(value: Any) -> Json:
    if not isinstance(value, BaseException):
        return {"result": encode(value)}
    error: Json = {"code": type(value).__name__, "message": str(value)}
    if isinstance(value, larchkv.LarchError):
        error.update(code=value.code, may_have_applied=value.may_have_applied)
        error.update(refused=isinstance(value, larchkv.RefusedError), shortages=encode(getattr(value, "shortages", [])))
    return {"error": error}


def invoke(owner: object, request: Json) -> Any:
    return getattr(owner, request["call"])(*request.get("args", []), **request.get("options", {}))


def begin(client: larchkv.Client | larchkv.AsyncClient, request: Json) -> Any:
    if "batch" in request:
        return client.batch([invoke(larchkv.commands, step) for step in request["batch"]], **request.get("options", {}))
    return invoke(client, request)


def answer(request: Json, value: Any) -> None:
    is_batch = "batch" in request and isinstance(value, list)
    reply = {"result": [outcome(item) for item in value]} if is_batch else outcome(value)
    with output_lock:
        print(json.dumps({"id": request["id"], **reply}), flush=True)


def serve_blocking(client: larchkv.Client, request: Json) -> None:
    try:
        value = begin(client, request)
        if isinstance(value, Iterator):
            events: list[larchkv.Event] = []
            while len(events) < request["events"]:
                events += next(value).events
            value = events
    except Exception as error:
        value = error
    answer(request, value)


async def serve_asyncio(client: larchkv.AsyncClient, request: Json) -> None:
    value: Any
    try:
        begun = begin(client, request)
        if isinstance(begun, AsyncIterator):
            value = []
            while len(value) < request["events"]:
                value += (await anext(begun)).events
        else:
            value = await asyncio.wait_for(begun, request.get("cancel_after_ms", 3_600_000) / 1000)
    except Exception as error:
        value = error
    answer(request, value)


def connect(make: Callable[..., C], settings: Json) -> C:
    tls = ssl.create_default_context(cafile=settings["ca_file"]) if "ca_file" in settings else None
    options = {"tls": tls, "token": settings.get("token"), "cluster_id": settings.get("cluster_id")}
    return make(settings["addresses"], timeout=settings["timeout_ms"] / 1000, **options)


async def main_asyncio(settings: Json) -> None:
    async with connect(larchkv.AsyncClient, settings) as client, asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.create_task(serve_asyncio(client, decode(line)))


def main_blocking(settings: Json) -> None:
    with connect(larchkv.Client, settings) as client, ThreadPoolExecutor(128) as threads:
        for line in sys.stdin:
            threads.submit(serve_blocking, client, decode(line))


if __name__ == "__main__":
    if sys.argv[1] == "asyncio":
        asyncio.run(main_asyncio(decode(sys.argv[2])))
    else:
        main_blocking(decode(sys.argv[2]))
