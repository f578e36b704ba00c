"""What only Python has: threads, forks, the collector, event loops, and ASGI. cases_test.go has the rest."""

import asyncio
import gc
import os
import signal
import subprocess
import sys
import textwrap
import threading
import traceback
import unittest
from collections.abc import Iterator
from contextlib import AbstractContextManager
from importlib import metadata
from pathlib import Path
from unittest import mock

from harness import PATIENCE, URL, Proxy, account, customer, spent, until

from tallyhouse import AsyncTallyhouse, Lost, Tallyhouse
from tallyhouse.asgi import Message, Metered, Receive, Scope, Send


def without_threads() -> AbstractContextManager[object]:
    start = threading.Thread.start

    def start_others(thread: threading.Thread) -> None:
        if thread.name == "tallyhouse":
            raise RuntimeError("can't start new thread")
        start(thread)

    return mock.patch.object(threading.Thread, "start", start_others)


def run(program: str) -> None:
    prelude = f"import os, sys, tallyhouse\nth = tallyhouse.Tallyhouse({URL!r}, timeout={PATIENCE})\n"
    subprocess.run([sys.executable, "-c", prelude + textwrap.dedent(program)], check=True, env=os.environ)


class Process(unittest.TestCase):
    def test_calls_are_renewed_after_a_thread_has_failed_to_start(self) -> None:
        proxy = Proxy()
        th = self.enterContext(Tallyhouse(proxy.url, timeout=PATIENCE, lease=1))
        with without_threads(), self.assertLogs("tallyhouse", "ERROR"):
            call = self.enterContext(th.call(customer(), cost=100))
        proxy.seen.clear()
        call.used(cost=1)
        until(lambda: any(b"TH.BEGIN" in sent for sent in proxy.seen))

    def test_ends_are_sent_after_a_thread_has_failed_to_start(self) -> None:
        proxy = Proxy()
        acme = customer()
        th = self.enterContext(Tallyhouse(proxy.url, timeout=PATIENCE, keep=600))
        for resume, total in (lambda: th.charge(acme), 100), (lambda: th.close(PATIENCE), 200):
            until(lambda: all(thread.name != "tallyhouse" for thread in threading.enumerate()))
            with without_threads(), self.assertLogs("tallyhouse", "ERROR"), th.call(acme, cost=100):
                proxy.is_closed = True
            proxy.is_closed = False
            resume()
            until(lambda: spent(acme) == (total, 0))  # noqa: B023

    def test_a_client_closes_with_no_thread(self) -> None:
        acme = customer()
        with without_threads(), self.assertLogs("tallyhouse", "ERROR"), Tallyhouse(URL, timeout=PATIENCE) as th:
            th.call(acme, cost=100).__enter__()
        self.assertEqual(spent(acme), (100, 0))

    def test_a_forked_child_leaves_its_parents_call_alone(self) -> None:
        acme = customer()
        run(f"""
            with th.call({acme!r}, cost=100) as call:
                if os.fork() == 0:
                    sys.exit()
                os.wait()
                call.used(cost=7)
        """)
        self.assertEqual(spent(acme), (7, 0))

    def test_a_worker_of_multiprocessing_ends_its_calls(self) -> None:
        acme = customer()
        run(f"""
            import multiprocessing
            worker = multiprocessing.get_context("fork").Process(target=lambda: th.call({acme!r}, cost=100).__enter__())
            worker.start()
            worker.join()
        """)
        self.assertEqual(spent(acme), (100, 0))

    def test_a_program_that_handles_sigterm_stays_in_charge(self) -> None:
        acme = customer()
        run(f"""
            import signal, time
            earlier = signal.signal(signal.SIGTERM, lambda *given: callable(earlier) and earlier(*given))
            signal.raise_signal(signal.SIGTERM)
            time.sleep(0.2)
            th.charge({acme!r}, cost=7)
        """)
        self.assertEqual(spent(acme), (7, 0))

    def test_sigterm_closes_a_client_that_another_thread_has_made(self) -> None:
        acme = customer()
        program = textwrap.dedent(f"""
            import signal, threading, time, tallyhouse
            thread = threading.Thread(target=lambda: tallyhouse.Tallyhouse({URL!r}, timeout=60).call({acme!r}, cost=7).__enter__())
            thread.start()
            thread.join()
            signal.raise_signal(signal.SIGTERM)
            time.sleep({PATIENCE})
        """)
        status = subprocess.run([sys.executable, "-c", program], check=False).returncode
        self.assertEqual((status, spent(acme)), (-signal.SIGTERM, (7, 0)))

    def test_a_dropped_client_gives_back_its_connection(self) -> None:
        acme = customer()
        run(f"""
            import resource
            resource.setrlimit(resource.RLIMIT_NOFILE, (32, 32))
            for _ in range(50):
                tallyhouse.Tallyhouse({URL!r}, timeout=20).charge({acme!r}, cost=1)
        """)
        self.assertEqual(spent(acme), (50, 0))

    def test_a_call_in_a_dropped_generator_is_ended(self) -> None:
        def chunks() -> Iterator[bytes]:
            with th.call(acme, cost=100) as call:
                call.used(cost=7)
                yield b"Once"

        self.addCleanup(gc.set_threshold, *gc.get_threshold())
        gc.set_threshold(0)  # as in a quiet process
        th = self.enterContext(Tallyhouse(URL, timeout=PATIENCE, lease=1))
        acme = customer()
        stream = chunks()
        next(stream)
        cycle: list[object] = [stream]
        cycle.append(cycle)
        del stream, cycle
        until(lambda: spent(acme) == (7, 0))

    def test_no_error_shows_a_secret(self) -> None:
        secret = "do-not-show?this"
        try:
            Tallyhouse(f"rediss://gateway:{secret}@127.0.0.1:7379")
        except ValueError:
            self.assertNotIn("do-not-show", traceback.format_exc())
        else:
            self.fail("it took the URL")

    def test_these_tests_run_on_the_oldest_redis_py_that_is_allowed(self) -> None:
        """Those before 8.2 read the system's authorities for each connection, and froze the event loop."""
        project = (Path(__file__).parent.parent / "pyproject.toml").read_text()
        self.assertIn(f'"redis>={metadata.version("redis")},', project)


class Loops(unittest.TestCase):
    def test_a_client_serves_one_loop_after_another(self) -> None:
        async def job() -> None:
            await th.charge(acme, cost=1)
            async with th.call(acme, cost=100) as call:
                call.used(cost=10)

        th = AsyncTallyhouse(URL, timeout=PATIENCE)
        acme = customer()
        for _ in range(4):
            asyncio.run(job())
        asyncio.run(th.close())
        self.assertEqual(spent(acme), (44, 0))

    def test_on_lost_runs_in_the_loop(self) -> None:
        async def job() -> Lost:
            told: asyncio.Queue[Lost] = asyncio.Queue()
            proxy = Proxy()
            proxy.is_closed = True
            async with AsyncTallyhouse(
                proxy.url, timeout=1, on_outage="admit", on_lost=lambda lost: tasks.append(asyncio.create_task(told.put(lost)))
            ) as th:
                await th.charge("nobody", cost=3)
                proxy.is_closed = False
                return await asyncio.wait_for(told.get(), PATIENCE)

        tasks: list[asyncio.Task[None]] = []
        with self.assertLogs("tallyhouse", "WARNING"):
            self.assertEqual(asyncio.run(job()).amounts, {"cost": 3})


class Asgi(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.th = await self.enterAsyncContext(AsyncTallyhouse(URL, timeout=PATIENCE))
        self.sent: list[Message] = []

    async def send(self, message: Message) -> None:
        self.sent.append(message)

    async def connect(self) -> Message:
        return {"type": "websocket.connect"}

    async def test_requests_that_share_a_state_each_pay_their_own(self) -> None:
        async def app(scope: Scope, receive: Receive, send: Send) -> None:
            await both.wait()
            scope["state"]["call"].used(cost=costs[scope["path"]])

        both = asyncio.Barrier(2)
        costs = {customer(): 900, customer(): 10}
        metered = Metered(app, lambda scope: self.th.call(scope["path"], cost=1000))
        state: dict[str, object] = {}
        await asyncio.gather(*(metered({"type": "http", "path": path, "state": state}, self.connect, self.send) for path in costs))
        self.assertEqual({path: account(path)["used"]["cost"] for path in costs}, costs)

    async def test_a_websocket_learns_why_it_is_turned_away(self) -> None:
        async def app(scope: Scope, receive: Receive, send: Send) -> None:
            self.fail("it was admitted")

        metered = Metered(app, lambda _: self.th.call("nobody"))
        await metered({"type": "websocket", "extensions": {"websocket.http.response": {}}}, self.connect, self.send)
        await metered({"type": "websocket"}, self.connect, self.send)
        self.assertEqual(
            [(message["type"], message.get("status") or message.get("code")) for message in self.sent],
            [("websocket.http.response.start", 429), ("websocket.http.response.body", None), ("websocket.accept", None), ("websocket.close", 1013)],
        )
