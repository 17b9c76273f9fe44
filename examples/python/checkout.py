"""Sells a cart of kettles and cups through redis-py."""

import os
import sys
import time
import uuid

import redis

host, port = (sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7401").rsplit(":", 1)
ca = os.environ.get("LARCH_CA_FILE")
larch = redis.Redis(host, int(port), ssl=bool(ca), ssl_ca_certs=ca, password=os.environ.get("LARCH_TOKEN"))


def send(*command):
    """Every stock or cart command is safe to repeat: none sells, delivers or reserves twice."""
    deadline = time.monotonic() + 30  # well within the id window
    while True:
        try:
            return larch.execute_command(*command)
        except redis.RedisError as error:
            passing = isinstance(error, (redis.ConnectionError, redis.TimeoutError, redis.exceptions.TryAgainError))
            if not (passing or str(error).startswith(("TRYAGAIN", "UNKNOWN"))) or time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def sell(cart, version):
    """Sells every line or none, and returns which. After a crash, the same call gives the same answer."""
    try:
        send("CART.COMMIT", cart, version)
    except redis.ResponseError as error:
        if str(error).startswith(("EXPIRED", "RELEASED")):
            return False
        if str(error).startswith("NOHOLD"):
            raise RuntimeError(f"{cart} is unknown, and may have been sold long ago: look in the order's own records")
        raise
    return True


larch.ping()  # so that a wrong address or token is not retried
shop = f"examples/{uuid.uuid4()}"
kettles, cups = f"{shop}/kettle", f"{shop}/cup"
print("on hand:", send("STOCK.ADD", kettles, 10, "delivery-1"))
print("the same delivery again:", send("STOCK.ADD", kettles, 10, "delivery-1"))
send("STOCK.ADD", cups, 6, "delivery-1")

send("CART.RESERVE", f"{shop}/cart-7", 1, 600_000, kettles, 2, cups, 4)
print("on hand and held:", *send("STOCK.GET", kettles))
try:
    send("CART.RESERVE", f"{shop}/cart-8", 1, 600_000, kettles, 9)
except redis.ResponseError as error:
    if not str(error).startswith("INSUFFICIENT"):
        raise
    print("too few for cart-8")
if not sell(f"{shop}/cart-7", 1):
    sys.exit("cart-7 has lapsed, and nothing was sold")
print("on hand and held:", *send("STOCK.GET", kettles))
