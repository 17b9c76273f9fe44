#!/usr/bin/env python3
"""Tests the audit's relays, which fork for each connection. Run it from the project's root, on busy cores.

This opens 100 connections at once through a relay, first from a small process and then from one of 1.8 GB.
Each must have its first byte back within a handshake's time."""
import os, socket, sys, threading, time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("audit"))
from cluster import eventually, free_addresses
from relay import Relays

HANDSHAKE, CALLERS = 3, 100


def echo(listener):
    while True:
        with listener.accept()[0] as caller:
            caller.sendall(b"!")


def greet(address):
    began = time.time()
    with socket.create_connection(address, 100) as s:
        if s.recv(1) != b"!":
            sys.exit("set-up: the relay carried nothing")
    return time.time() - began


def listens(address):
    with socket.socket() as s:
        return s.connect_ex(address) == 0


def slowest_greeting():
    front, = free_addresses(1)
    listener, address = socket.create_server(("127.0.0.1", 0), backlog=CALLERS), ("127.0.0.1", int(front.split(":")[1]))
    relays = Relays([(front, "127.0.0.1:%d" % listener.getsockname()[1])])
    try:
        threading.Thread(target=echo, args=(listener,), daemon=True).start()
        if not eventually(lambda: listens(address), 30):
            sys.exit("set-up: the relay does not listen")
        with ThreadPoolExecutor(CALLERS) as callers:
            return max(callers.map(greet, [address] * CALLERS))
    finally:
        relays.close()


if __name__ == "__main__":
    small = slowest_greeting()
    if small >= HANDSHAKE:
        sys.exit(f"set-up: this machine is too busy, and even a small process's relay took {small:.1f} s")
    earlier_scenario = [bytes(200) + b"%d" % i for i in range(7_700_000)]
    large = slowest_greeting()
    print(f"the slowest of {CALLERS} connections took {small:.1f} s through a small worker's relay, and {large:.1f} s through a large one's")
    sys.exit(large >= HANDSHAKE)
