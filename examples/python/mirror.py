"""Keeps every count in SQLite, and each product's total over all stores, by following the feed.

Stop it at any moment, and it goes on from there.
"""

import os
import sqlite3
import ssl
import sys
import time

import larchkv

ca_file = os.environ.get("LARCH_CA_FILE")
larch = larchkv.Client(
    sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7401",
    tls=ssl.create_default_context(cafile=ca_file) if ca_file else None,
    token=os.environ.get("LARCH_TOKEN"),
)

copy = sqlite3.connect(sys.argv[2] if len(sys.argv) > 2 else "counts.db")
copy.execute("CREATE TABLE IF NOT EXISTS counts (key TEXT PRIMARY KEY, on_hand INTEGER, held INTEGER)")
copy.execute("CREATE TABLE IF NOT EXISTS feed (id INTEGER PRIMARY KEY, cursor BLOB)")
copy.execute("CREATE TABLE IF NOT EXISTS totals (product TEXT PRIMARY KEY, on_hand INTEGER, held INTEGER)")
if not copy.execute("SELECT 1 FROM totals").fetchone():  # Any counts in this file have not been added up.
    with copy:
        copy.execute("DELETE FROM feed")


def raw(key: str) -> bytes:
    """Returns a key's bytes, which need not be UTF-8."""
    return key.encode("utf-8", "surrogateescape")


def product_of(key: str) -> str:
    """Returns the end of a key such as s17/kettle. Change this to suit your keys."""
    return key.rpartition("/")[2]


def store(key: str, on_hand: int, held: int) -> None:
    """Stores a key's counts, and moves its product's total by as much as they differ from those that were stored."""
    stored = copy.execute("SELECT on_hand, held FROM counts WHERE key = CAST(? AS TEXT)", (raw(key),)).fetchone()
    old_on_hand, old_held = stored or (0, 0)
    copy.execute(
        "INSERT INTO totals VALUES (CAST(? AS TEXT), ?, ?) ON CONFLICT (product)"
        " DO UPDATE SET on_hand = on_hand + excluded.on_hand, held = held + excluded.held",
        (raw(product_of(key)), on_hand - old_on_hand, held - old_held),
    )
    copy.execute("REPLACE INTO counts VALUES (CAST(? AS TEXT), ?, ?)", (raw(key), on_hand, held))


def rows_from(start: str, limit: int = 1000) -> list[larchkv.Row]:
    """A scan brings plain values too, and a page of large ones can be more than one answer may hold."""
    try:
        return larch.scan(start, "", limit=limit)
    except larchkv.InvalidError:
        if limit == 1:
            raise
        return rows_from(start, max(limit // 8, 1))


def copy_all() -> str:
    """Takes a cursor first and the counts afterwards, so that no change falls between the two."""
    cursor = larch.feed_start("", "")
    with copy:
        copy.execute("DELETE FROM counts")
        copy.execute("DELETE FROM totals")
        start = ""
        while rows := rows_from(start):
            for key, value in rows:
                if isinstance(value, larchkv.Counts):
                    store(key, value.on_hand, value.held)
            start = rows[-1].key + "\0"
        copy.execute("REPLACE INTO feed VALUES (1, ?)", (cursor,))
    return cursor


def follow(cursor: str) -> None:
    """Stores the counts that each event leaves, and not its deltas: copy_all may have seen the first events already."""
    for page in larch.feed(cursor):
        with copy:  # One transaction has the counts, the totals and the cursor that follows them.
            for event in page.events:
                store(event.key, event.on_hand, event.held)
                if event.kind == "del":
                    copy.execute("DELETE FROM counts WHERE key = CAST(? AS TEXT)", (raw(event.key),))
            copy.execute("REPLACE INTO feed VALUES (1, ?)", (page.cursor,))


while True:
    saved = copy.execute("SELECT cursor FROM feed").fetchone()
    try:
        follow(saved[0] if saved else copy_all())
    except larchkv.NotAppliedError as outage:
        print(outage, file=sys.stderr)
    except larchkv.TrimmedError:
        with copy:
            copy.execute("DELETE FROM feed")
        time.sleep(1)  # The history may be off, or have no room.
