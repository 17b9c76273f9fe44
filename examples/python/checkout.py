"""Sells a cart of kettles and cups through redis-py."""

import os
import sys
import time
import uuid

import redis

host, port = (sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7401").rsplit(":", 1)
ca = os.environ.get("LARCH_CA_FILE")
larch = redis.Redis(host, int(port), ssl=bool(ca), ssl_ca_certs=ca, password=os.environ.get("LARCH_TOKEN"))


def stock(verb, *args):
    """Every stock command is safe to repeat: none sells, delivers or reserves twice."""
    deadline = time.monotonic() + 30  # well within the id window
    while True:
        try:
            return larch.execute_command(f"STOCK.{verb}", *args)
        except redis.RedisError as error:
            passing = isinstance(error, (redis.ConnectionError, redis.TimeoutError, redis.exceptions.TryAgainError))
            if not (passing or str(error).startswith(("TRYAGAIN", "UNKNOWN"))) or time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def attempt(verb, *args):
    """Returns OK, or the word with which the command was refused because its hold has ended."""
    try:
        stock(verb, *args)
    except redis.ResponseError as error:
        word = str(error).split()[0]
        if word not in ("COMMITTED", "EXPIRED", "RELEASED", "NOHOLD"):
            raise
        return word
    return "OK"


def sell(hold, keys):
    """Sells every line, or none if one has lapsed. After a crash, calling it within five minutes finishes the sale."""
    began = time.time()
    answers = [attempt("EXTEND", key, hold, 300_000) for key in keys]
    if time.time() - began > 30:  # the first lines may have used up their extensions meanwhile
        return sell(hold, keys)
    if "COMMITTED" not in answers and set(answers) != {"OK"}:
        raise RuntimeError(f"{hold} has lapsed, and nothing was sold")
    unsold = [key for key in keys if attempt("COMMIT", key, hold) != "OK"]
    if unsold:
        raise RuntimeError(f"{hold} was finished too late for {unsold}")


larch.ping()  # so that a wrong address or token is not retried
shop = f"examples/{uuid.uuid4()}"
kettles, cups = f"{shop}/kettle", f"{shop}/cup"
print("on hand:", stock("ADD", kettles, 10, "delivery-1"))
print("the same delivery again:", stock("ADD", kettles, 10, "delivery-1"))
stock("ADD", cups, 6, "delivery-1")

stock("RESERVE", kettles, "cart-7", 2, 600_000)
stock("RESERVE", cups, "cart-7", 4, 600_000)
print("on hand and held:", *stock("GET", kettles))
try:
    stock("RESERVE", kettles, "cart-8", 9, 600_000)
except redis.ResponseError as error:
    if not str(error).startswith("INSUFFICIENT"):
        raise
    print("too few for cart-8")
sell("cart-7", [kettles, cups])
print("on hand and held:", *stock("GET", kettles))
