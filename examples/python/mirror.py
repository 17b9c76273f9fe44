"""Keeps a copy of every count in SQLite, by following the feed. Stop it at any moment, and it goes on from there."""

import os
import sqlite3
import sys
import time

import redis

host, port = (sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7401").rsplit(":", 1)
ca = os.environ.get("LARCH_CA_FILE")
larch = redis.Redis(host, int(port), ssl=bool(ca), ssl_ca_certs=ca, password=os.environ.get("LARCH_TOKEN"))
larch.ping()  # so that a wrong address or token is not retried

copy = sqlite3.connect(sys.argv[2] if len(sys.argv) > 2 else "counts.db")
copy.execute("CREATE TABLE IF NOT EXISTS counts (key TEXT PRIMARY KEY, on_hand INTEGER, held INTEGER)")
copy.execute("CREATE TABLE IF NOT EXISTS feed (id INTEGER PRIMARY KEY, cursor BLOB)")


def send(*command):
    """These commands only read, so they can be repeated for as long as an outage lasts."""
    while True:
        try:
            return larch.execute_command(*command)
        except redis.AuthenticationError:
            raise
        except redis.RedisError as error:
            passing = isinstance(error, (redis.ConnectionError, redis.TimeoutError, redis.exceptions.TryAgainError))
            if not (passing or str(error).startswith("TRYAGAIN")):
                raise
            time.sleep(0.5)


def store(key, on_hand, held):
    copy.execute("REPLACE INTO counts VALUES (CAST(? AS TEXT), ?, ?)", (key, on_hand, held))


def page(after, limit=1000):
    """RANGE brings plain values too, and a page of large ones can be more than one answer may hold."""
    try:
        return send("RANGE", after, "", "LIMIT", limit)
    except redis.ResponseError as error:
        if limit == 1 or "the answer is larger" not in str(error):
            raise
        return page(after, max(limit // 8, 1))


def start():
    """Takes a cursor first and the counts afterwards, so that no change falls between the two."""
    cursor = send("FEED.START", "", "")
    copy.execute("DELETE FROM counts")
    after = b""
    while rows := page(after):
        for key, value in rows:
            if isinstance(value, list):  # and not a plain value
                store(key, *value)
        after = rows[-1][0] + b"\0"
    return cursor


def follow(cursor):
    """Stores the counts that each event leaves, and not its deltas: start() may have seen the first events already."""
    try:
        cursor, events = send("FEED.READ", cursor, "WAIT", 2000)
    except redis.ResponseError as error:
        if not str(error).startswith("TRIMMED"):
            raise
        time.sleep(1)  # the history may be off, or have no room
        return start()
    for key, _time, _wall_ms, kind, _id, _on_hand_delta, _held_delta, on_hand, held, *_ in events:
        if kind == b"del":
            copy.execute("DELETE FROM counts WHERE key = CAST(? AS TEXT)", (key,))
        else:
            store(key, on_hand, held)
    return cursor


while True:
    with copy:  # one transaction has the counts and the cursor that follows them
        saved = copy.execute("SELECT cursor FROM feed").fetchone()
        copy.execute("REPLACE INTO feed VALUES (1, ?)", (follow(saved[0]) if saved else start(),))
