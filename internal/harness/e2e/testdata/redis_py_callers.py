"""The callers of TestNoCountIsWrongThoughLibrariesResend, with redis-py at its defaults.

They run until standard input is closed. The output is a JSON list of the units that each has added.
"""

import json
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import redis

host, port, *depths = sys.argv[1:]
client = redis.Redis(host=host, port=int(port))
finished = threading.Event()


def deliver(caller: int, depth: int) -> int:
    """Adds units to a key, `depth` at a time, and returns how many it has added."""
    key, added = f"stock{caller}", 0
    while not finished.is_set():
        numbers = list(range(added + 1, added + depth + 1))
        while True:
            pipeline = client.pipeline(transaction=False)
            pipeline.echo(f"attempt-{uuid.uuid4()}")
            pipeline.incr(f"plain{caller}")
            for number in numbers:
                pipeline.execute_command("STOCK.ADD", key, 1, f"delivery-{number}")
            try:
                _echo, _increment, *replies = pipeline.execute(raise_on_error=False)
                if all(isinstance(reply, int) for reply in replies):
                    break
            except (redis.ConnectionError, redis.TimeoutError):
                pass
            time.sleep(0.01)
        if sorted(replies) != numbers:
            raise ValueError(f"after {added} units, {key} was answered {replies}")
        added += depth
    return added


with ThreadPoolExecutor(len(depths)) as pool:
    callers = [pool.submit(deliver, caller, int(depth)) for caller, depth in enumerate(depths)]
    sys.stdin.read()
    finished.set()
    json.dump([caller.result() for caller in callers], sys.stdout)
