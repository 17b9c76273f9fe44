"""Sells a cart of kettles and cups through the Python package, which does its own retrying."""

import os
import ssl
import sys
import uuid

import larchkv

ca_file = os.environ.get("LARCH_CA_FILE")
larch = larchkv.Client(
    sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7401",
    tls=ssl.create_default_context(cafile=ca_file) if ca_file else None,
    token=os.environ.get("LARCH_TOKEN"),
)

shop = f"examples/{uuid.uuid4()}"
kettles, cups = f"{shop}/kettle", f"{shop}/cup"
print("on hand:", larch.stock_add(kettles, 10, "delivery-1"))
print("the same delivery again:", larch.stock_add(kettles, 10, "delivery-1"))
larch.stock_add(cups, 6, "delivery-1")


def show() -> None:
    stock = larch.stock_get(kettles)
    print("on hand and held:", stock.on_hand, stock.held)


larch.cart_reserve(f"{shop}/cart-7", version=1, ttl_ms=600_000, lines={kettles: 2, cups: 4})
show()
try:
    larch.cart_reserve(f"{shop}/cart-8", version=1, ttl_ms=600_000, lines={kettles: 9})
except larchkv.InsufficientError as refusal:
    print("too few for cart-8:", refusal.shortages[0].available, "available")

# This sells every line or none. After a crash, the same call says which.
larch.cart_commit(f"{shop}/cart-7", version=1)
show()
