"""What only Python has. The tests in sdk/test run this file, with a cluster's addresses in SDK_ADDRESSES."""

import asyncio
import itertools
import os
import pickle
import socket
import socketserver
import subprocess
import sys
import threading
import unittest.mock
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, assert_type, cast

import larchkv
from larchkv import _blocking_io, _nodes, commands

ADDRESSES = os.environ["SDK_ADDRESSES"]


class PythonTest(unittest.TestCase):
    def setUp(self) -> None:
        self.larch = self.enterContext(larchkv.Client(ADDRESSES))
        self.key = str(uuid.uuid4())

    def test_bad_input_is_refused_before_anything_is_sent(self) -> None:
        untyped: Any = commands
        mistakes: list[Callable[[], object]] = [
            lambda: untyped.stock_add("k", 1.0, "id"),
            lambda: untyped.stock_add("k", True, "id"),
            lambda: untyped.stock_add("k", "1", "id"),
            lambda: untyped.stock_add("k", 1, None),
            lambda: untyped.stock_add("k", 1, "id", force="no"),
            lambda: untyped.cart_sell("cart", 2, ["k"]),
            lambda: untyped.cart_sell("cart", 2, None),
            lambda: untyped.cart_reserve("cart", 1, 1000, ""),
            lambda: untyped.cart_source("cart", 1, 1000, {}),
            lambda: untyped.cart_source("cart", 1, 1000, [("k", 1)]),
            lambda: untyped.cart_source("cart", 1, 1000, [{"quantity": 1, "keys": "kettle"}]),
            lambda: untyped.cart_source("cart", 1, 1000, [{"quantity": 1, "keys": {"a", "b"}}]),
            lambda: untyped.cart_source("cart", 1, 1000, [{"quantity": 1, "keys": ["k"], "keeps": 2}]),
            lambda: untyped.stock_mget(None),
            lambda: commands.stock_add("k", 1, "\ud800"),
            lambda: commands.stock_mget("kettle"),
            lambda: commands.stock_mget(["k"] * 20_000),
            lambda: commands.stock_get("k" * (5 << 20)),
            lambda: commands.cart_commit("cart", 1, lines=iter([])),
            lambda: self.larch.batch([untyped.stock_get]),
            lambda: self.larch.run(commands.stock_get("k"), timeout=float("nan")),
            lambda: self.larch.batch(untyped.stock_get("k")),
            lambda: larchkv.Client([]),
            lambda: larchkv.Client(cast(Any, None)),
            lambda: larchkv.Client("shop..example:7401"),
            lambda: larchkv.Client("127.0.0.1"),
            lambda: larchkv.Client("redis://127.0.0.1:7401"),
            lambda: larchkv.Client(ADDRESSES, token="secret"),
            lambda: larchkv.Client(ADDRESSES, cluster_id="shop"),
            lambda: larchkv.Client(ADDRESSES, timeout=0),
        ]
        for number, mistake in enumerate(mistakes):
            with self.subTest(number), self.assertRaises(larchkv.InvalidError):
                mistake()

    def test_a_key_that_is_not_utf8_can_be_passed_back(self) -> None:
        self.larch.stock_add(self.key.encode() + b"\xff", 3, "delivery")
        [row] = self.larch.scan(self.key, self.key.encode() + b"\xff\xff")
        self.assertEqual(self.larch.stock_get(row.key).on_hand, 3)

    def test_lines_can_be_a_mapping_or_a_carts_own(self) -> None:
        self.larch.stock_add(self.key, 3, "delivery")
        self.larch.cart_reserve(self.key + "/cart", 1, 600_000, {self.key: 2})
        cart = assert_type(self.larch.cart_get(self.key + "/cart"), larchkv.Cart | None)
        assert cart
        self.larch.cart_commit(self.key + "/cart", cart.version, lines=cart.lines)
        self.assertEqual(self.larch.stock_get(self.key), (1, 0, 0))

    def test_an_error_keeps_its_data_between_processes(self) -> None:
        with self.assertRaises(larchkv.InsufficientError) as caught:
            self.larch.stock_add(self.key, -1, "sale")
        self.assertEqual(pickle.loads(pickle.dumps(caught.exception)).shortages, [(self.key, 0)])

    def test_a_fork_shares_no_connection_with_its_parent(self) -> None:
        self.larch.stock_add(self.key + "/1", 1, "delivery")
        self.larch.stock_add(self.key + "/2", 2, "delivery")
        child = os.fork()
        count, right = 1 if child else 2, False
        try:
            right = all(self.larch.stock_get(f"{self.key}/{count}").on_hand == count for _ in range(300))
        finally:
            if not child:
                os._exit(0 if right else 1)
        self.assertEqual((right, os.waitpid(child, 0)[1]), (True, 0))

    def test_no_thread_of_a_fork_uses_its_parents_connection(self) -> None:
        """A second thread makes a whole call at one line, in turn, of those with which the first notices the fork."""
        script = f"""if True:
            import itertools, larchkv, os, socket, sys, threading
            larch = larchkv.Client({ADDRESSES!r})
            larch.stock_get("k")
            for turn in range(5):
                if not os.fork():
                    break
                assert os.wait()[1] == 0, turn
            else:
                sys.exit()
            opened, send, calls, steps = set(), socket.socket.sendall, [], itertools.count()
            sys.addaudithook(lambda event, args: event == "socket.connect" and opened.add(args[0]))
            socket.socket.sendall = lambda sock, data: send(sock, data) if sock in opened else os._exit(1)
            def interleave(frame, event, _):
                if frame.f_code.co_name != "_begin_process":
                    return None
                if next(steps) == turn:
                    other = threading.Thread(target=lambda: calls.append(larch.stock_get("k")))
                    other.start()
                    other.join()
                return interleave
            sys.settrace(interleave)
            larch.stock_get("k")
            assert calls
        """
        subprocess.run([sys.executable, "-c", script], check=True)

    def test_a_fork_inherits_no_lock_of_tls(self) -> None:
        """The context stands in for a real one, which holds a lock of its own while it wraps a socket."""
        script = f"""if True:
            import contextlib, larchkv, os, ssl, threading, time, warnings
            warnings.simplefilter("ignore")
            lock, wrapping = threading.Lock(), threading.Event()
            class Context(ssl.SSLContext):
                def wrap_socket(self, *_, **__):
                    with lock:
                        wrapping.set()
                        time.sleep(0.5)
                    raise ssl.SSLCertVerificationError
            def call():
                with contextlib.suppress(larchkv.InvalidError):
                    larchkv.Client({ADDRESSES!r}, tls=Context(ssl.PROTOCOL_TLS_CLIENT)).stock_get("k")
            threading.Thread(target=call).start()
            wrapping.wait()
            if not os.fork():
                os._exit(lock.locked())
            assert os.wait()[1] == 0
        """
        subprocess.run([sys.executable, "-c", script], check=True)

    def test_a_lookup_that_hangs_keeps_no_call(self) -> None:
        look_up, released, asked = socket.getaddrinfo, threading.Event(), []

        def resolver(host: str, *more: Any, **options: Any) -> Any:
            if host == "gone.test":
                asked.append(host)
                released.wait(60)
            return look_up("127.0.0.1", *more, **options)

        async def get(address: str) -> None:
            await larchkv.AsyncClient(address, timeout=0.2).stock_get(self.key)

        self.enterContext(unittest.mock.patch("socket.getaddrinfo", resolver))
        self.addCleanup(released.set)
        port = ADDRESSES.rpartition(":")[2]
        with self.assertRaises(larchkv.NotAppliedError):
            asyncio.run(get(f"gone.test:{port}"))
        with larchkv.Client(f"gone.test:{port}", timeout=0.2) as larch:
            for _ in range(3):
                self.assertRaises(larchkv.NotAppliedError, larch.stock_get, self.key)
        self.assertLessEqual(len(asked), 2)
        with larchkv.Client(f"node.test:{port}", timeout=60) as larch:
            self.assertEqual(larch.stock_get(self.key).on_hand, 0)

    def test_a_name_that_was_found_serves_while_its_next_lookup_hangs(self) -> None:
        look_up, released, lookups = socket.getaddrinfo, threading.Event(), itertools.count()

        def resolver(host: str, *more: Any, **options: Any) -> Any:
            if host == "node.test" and next(lookups) > 0:
                released.wait(120)
            return look_up("127.0.0.1", *more, **options)

        self.enterContext(unittest.mock.patch("socket.getaddrinfo", resolver))
        self.addCleanup(released.set)
        with larchkv.Client(f"node.test:{ADDRESSES.rpartition(':')[2]}", timeout=30) as larch:
            self.assertEqual(larch.stock_get(self.key).on_hand, 0)
        self.assertGreater(next(lookups), 1)

    def test_a_stranger_among_the_addresses_of_a_name_gets_no_command(self) -> None:
        class Stranger(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                while count := self.rfile.readline():
                    words = [self.rfile.readline() for _ in range(2 * int(count[1:]))]
                    info = b"larch_cluster_id:1 larch_id_window_ms:1000"
                    self.wfile.write(b"$%d\r\n%s\r\n" % (len(info), info) if words[1] == b"INFO\r\n" else b"+OK\r\n")

        port, look_up = int(ADDRESSES.rpartition(":")[2]), socket.getaddrinfo
        stranger = self.enterContext(socketserver.ThreadingTCPServer(("127.0.0.2", port), Stranger))
        stranger.daemon_threads = True
        threading.Thread(target=stranger.serve_forever).start()
        self.addCleanup(stranger.shutdown)

        def resolver(host: str, *more: Any, **options: Any) -> Any:
            hosts = ["127.0.0.1", "127.0.0.2"] if host == "node.test" else [host]
            return [place for host in hosts for place in look_up(host, *more, **options)]

        self.enterContext(unittest.mock.patch("socket.getaddrinfo", resolver))
        self.enterContext(unittest.mock.patch.object(_nodes, "SURVEY_GRACE", 60))
        self.larch.stock_get(self.key)
        cluster_id = f"{self.larch._nodes._cluster_id:x}"
        for _ in range(10):
            with larchkv.Client(f"node.test:{port}", timeout=60) as larch:
                self.assertRaisesRegex(larchkv.OtherClusterError, "different clusters", larch.stock_get, self.key)
            with larchkv.Client(f"node.test:{port}", timeout=60, cluster_id=cluster_id) as larch:
                self.assertEqual(larch.stock_get(self.key).on_hand, 0)

    def test_one_host_of_a_name_is_not_believed_for_its_silent_others(self) -> None:
        found = [(0, 0, 0, "", (ip, 0)) for ip in ("127.0.0.1", "127.0.0.3", "127.0.0.4")]
        look_up = socket.getaddrinfo

        def resolver(host: str, *more: Any, **options: Any) -> Any:
            return found if host == "node.test" else look_up(host, *more, **options)

        self.enterContext(unittest.mock.patch("socket.getaddrinfo", resolver))
        with larchkv.Client(f"node.test:{ADDRESSES.rpartition(':')[2]}", timeout=5) as larch:
            self.assertRaisesRegex(larchkv.NotAppliedError, "may be a stranger", larch.stock_get, self.key)

    def test_a_silent_address_of_a_name_is_passed_over(self) -> None:
        port = int(ADDRESSES.rpartition(":")[2])
        open_socket, tried = _blocking_io._connect_socket, []

        def connect(address: Any, ip: str, tls: Any, deadline: float) -> Any:
            tried.append(ip)
            if ip == "silent":
                raise TimeoutError
            return open_socket(address, ip, tls, deadline)

        found = [(0, 0, 0, "", (ip, 0)) for ip in ("127.0.0.1", "silent")]
        self.enterContext(unittest.mock.patch("socket.getaddrinfo", return_value=found))
        self.enterContext(unittest.mock.patch("random.sample", lambda ips, _: list(ips)))
        self.enterContext(unittest.mock.patch.object(_blocking_io, "_connect_socket", connect))
        with larchkv.Client(f"node.test:{port}", timeout=60) as larch:
            self.assertEqual(larch.stock_get(self.key).on_hand, 0)
        self.assertEqual(tried.count("silent"), 1)

    def test_a_call_without_a_limit_can_wait_for_a_connection(self) -> None:
        with larchkv.Client(ADDRESSES, timeout=sys.maxsize, max_connections=1) as larch, ThreadPoolExecutor(8) as pool:
            self.assertEqual({stock.on_hand for stock in pool.map(larch.stock_get, [self.key] * 200)}, {0})

    def test_a_second_event_loop_is_refused_before_anything_is_sent(self) -> None:
        larch = larchkv.AsyncClient(ADDRESSES)
        asyncio.run(larch.stock_add(self.key, 1, "first"))
        with self.assertRaisesRegex(larchkv.InvalidError, "event loop"):
            asyncio.run(larch.stock_add(self.key, 1, "second"))
        with self.assertRaisesRegex(larchkv.InvalidError, "event loop"):
            asyncio.run(larch.batch([commands.stock_add(self.key, 1, "third")]))
        asyncio.run(larch.close())
        self.assertEqual(self.larch.stock_get(self.key).on_hand, 1)

    def test_a_thread_can_make_the_first_call_after_the_main_thread_has_ended(self) -> None:
        script = f"""if True:
            import larchkv, threading
            def work():
                threading.main_thread().join()
                print(larchkv.Client({ADDRESSES!r}).stock_add({self.key!r}, 4, "delivery"))
            threading.Thread(target=work).start()
        """
        self.assertEqual(subprocess.check_output([sys.executable, "-c", script]), b"4\n")

    def test_more_tasks_than_connections_all_get_their_own_answers(self) -> None:
        async def add_all() -> list[int]:
            async with larchkv.AsyncClient(ADDRESSES, max_connections=4, timeout=60) as larch:
                assert_type(await larch.stock_get(self.key), larchkv.Stock)
                return await asyncio.gather(*(larch.stock_add(f"{self.key}/{n}", n, "id") for n in range(1, 101)))

        self.assertEqual(asyncio.run(add_all()), list(range(1, 101)))


if __name__ == "__main__":
    unittest.main()
