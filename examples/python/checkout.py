"""Sells two kettles through redis-py."""

import os
import sys
import time
import uuid

import redis

host, port = (sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7401").rsplit(":", 1)
ca = os.environ.get("LARCH_CA_FILE")
larch = redis.Redis(host, int(port), ssl=bool(ca), ssl_ca_certs=ca, password=os.environ.get("LARCH_TOKEN"))


def stock(verb, *args):
    """Every stock command is safe to repeat, since each write carries a name."""
    deadline = time.monotonic() + 30  # well within the id window
    while True:
        try:
            return larch.execute_command(f"STOCK.{verb}", *args)
        except redis.RedisError as error:
            passing = isinstance(error, (redis.ConnectionError, redis.exceptions.TryAgainError))
            if not (passing or str(error).startswith(("TRYAGAIN", "UNKNOWN"))) or time.monotonic() > deadline:
                raise
            time.sleep(0.1)


larch.ping()  # so that a wrong address or token is not retried
key = f"examples/{uuid.uuid4()}"
print("on hand:", stock("ADD", key, 10, "delivery-1"))
print("the same delivery again:", stock("ADD", key, 10, "delivery-1"))
print("left for others:", stock("RESERVE", key, "cart-7", 2, 600_000))
try:
    stock("RESERVE", key, "cart-8", 9, 600_000)
except redis.ResponseError as error:
    if not str(error).startswith("INSUFFICIENT"):
        raise
    print("too few for cart-8")
stock("COMMIT", key, "cart-7")
print("on hand and held:", *stock("GET", key))
