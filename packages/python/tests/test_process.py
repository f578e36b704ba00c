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


def status_of(program: str) -> int:
    return subprocess.run([sys.executable, "-c", textwrap.dedent(program)], check=False, timeout=PATIENCE).returncode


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

    def test_sigterm_closes_a_client_that_only_other_threads_use(self) -> None:
        acme = customer()
        status = status_of(f"""
            import signal, threading, time, tallyhouse
            th = tallyhouse.Tallyhouse({URL!r}, timeout=60)
            thread = threading.Thread(target=lambda: th.call({acme!r}, cost=7).__enter__())
            thread.start()
            thread.join()
            signal.raise_signal(signal.SIGTERM)
            time.sleep({PATIENCE})
        """)
        self.assertEqual((status, spent(acme)), (-signal.SIGTERM, (7, 0)))

    def test_sigterm_closes_a_client_that_another_thread_has_made(self) -> None:
        acme = customer()
        status = status_of(f"""
            import os, signal, threading, time
            def work():
                import tallyhouse
                tallyhouse.Tallyhouse({URL!r}, timeout=60).call({acme!r}, cost=7).__enter__()
            thread = threading.Thread(target=work)
            thread.start()
            thread.join()
            os.kill(os.getpid(), signal.SIGTERM)
            time.sleep(60)
        """)
        self.assertEqual((status, spent(acme)), (-signal.SIGTERM, (7, 0)))

    def test_sigterm_in_a_thread_of_c_is_not_swallowed(self) -> None:
        status = status_of(f"""
            import ctypes, signal, threading, time, tallyhouse
            def work():
                time.sleep(1)
                tallyhouse.Tallyhouse({URL!r})
                libc = ctypes.CDLL(None)
                libc.pthread_create(ctypes.byref(ctypes.c_void_p()), None, libc["raise"], ctypes.c_void_p(signal.SIGTERM))
            threading.Thread(target=work).start()
            time.sleep(20)
        """)
        self.assertEqual(status, -signal.SIGTERM)

    def test_a_client_that_another_thread_makes_leaves_the_programs_handler_alone(self) -> None:
        handle = "signal.signal(signal.SIGTERM, lambda *_: sys.exit(3))"
        ignore_in_c = "ctypes.CDLL(None).signal(signal.SIGTERM, ctypes.c_void_p(1))"
        for before, after, expected in (handle, "", 3), ("", handle, 3), (ignore_in_c, "", 0):
            status = status_of(f"""
                import ctypes, signal, sys, threading, time, tallyhouse
                {before}
                thread = threading.Thread(target=lambda: tallyhouse.Tallyhouse({URL!r}))
                thread.start()
                thread.join()
                {after}
                signal.raise_signal(signal.SIGTERM)
                time.sleep(0.2)
            """)
            self.assertEqual(status, expected)

    def test_sigterm_to_the_child_of_another_thread_spares_its_parent(self) -> None:
        status = status_of(f"""
            import os, signal, threading, time, tallyhouse
            def work():
                time.sleep(0.1)
                tallyhouse.Tallyhouse({URL!r})
                child = os.fork()
                if child == 0:
                    time.sleep(30)
                    os._exit(0)
                os.kill(child, signal.SIGTERM)
                ending = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
                time.sleep(0.2)
                os._exit(ending != -signal.SIGTERM)
            threading.Thread(target=work).start()
            time.sleep(60)
        """)
        self.assertEqual(status, 0)

    def test_a_program_that_kills_itself_goes_no_further(self) -> None:
        for clean_up in "time.sleep(1.2)", f"ThreadPoolExecutor().submit(tallyhouse.Tallyhouse, {URL!r}).result()":
            status = status_of(f"""
                import os, signal, time, tallyhouse
                from concurrent.futures import ThreadPoolExecutor
                def on_sigterm(number, _):
                    signal.signal(number, signal.SIG_DFL)
                    {clean_up}
                    signal.raise_signal(number)
                    os._exit(3)
                signal.signal(signal.SIGTERM, on_sigterm)
                with tallyhouse.Tallyhouse({URL!r}, timeout=60).call({customer()!r}, cost=7):
                    signal.raise_signal(signal.SIGTERM)
            """)
            self.assertEqual(status, -signal.SIGTERM)

    def test_an_import_leaves_sigterm_alone(self) -> None:
        status = status_of("""
            import os, signal, tallyhouse
            signal.raise_signal(signal.SIGTERM)
            os._exit(3)
        """)
        self.assertEqual(status, -signal.SIGTERM)
        status = status_of("""
            import signal, sys, tallyhouse
            sys.exit(signal.getsignal(signal.SIGTERM) is not signal.SIG_DFL)
        """)
        self.assertEqual(status, 0)

    def test_a_later_handler_finds_the_default(self) -> None:
        run("""
            import signal
            earlier = signal.signal(signal.SIGTERM, lambda *given: earlier(*given) if callable(earlier) else sys.exit())
            signal.raise_signal(signal.SIGTERM)
            sys.exit("it lives")
        """)

    def test_a_child_dies_of_sigterm_from_its_first_moment(self) -> None:
        run("""
            import signal, time
            for _ in range(20):
                child = os.fork()
                if child == 0:
                    time.sleep(30)
                    os._exit(0)
                os.kill(child, signal.SIGTERM)
                assert os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == -signal.SIGTERM
            assert signal.SIGTERM not in signal.pthread_sigmask(signal.SIG_BLOCK, [])
        """)

    def test_sigterm_closes_a_client_that_was_made_while_uvicorn_served(self) -> None:
        self.make_a_client_in_uvicorn("begin()")

    def test_sigterm_closes_a_client_that_a_thread_of_uvicorns_has_made(self) -> None:
        self.make_a_client_in_uvicorn("await asyncio.to_thread(begin)")

    def make_a_client_in_uvicorn(self, how: str) -> None:
        acme = customer()
        status_of(f"""
            import asyncio, signal, uvicorn
            def begin():
                import tallyhouse
                tallyhouse.Tallyhouse({URL!r}, timeout=60).call({acme!r}, cost=7).__enter__()
            async def app(scope, receive, send):
                await receive()
                {how}
                await send({{"type": "lifespan.startup.complete"}})
                signal.raise_signal(signal.SIGTERM)
                await receive()
                await send({{"type": "lifespan.shutdown.complete"}})
            uvicorn.run(app, port=0, log_level="critical")
        """)
        self.assertEqual(spent(acme), (7, 0))

    def test_a_worker_waits_with_the_queue_that_gevent_has_put_in_after_the_fork(self) -> None:
        run(f"""
            import queue, threading
            waiters = set()
            class Patched(queue.Queue):
                def get(self, **given):
                    waiters.add(threading.current_thread().name)
                    return super().get(**given)
            if os.fork() == 0:
                queue.SimpleQueue = Patched
                th.call({customer()!r}, cost=7).__enter__()
                th.close({PATIENCE})
                sys.exit(waiters != {{"MainThread", "tallyhouse"}})
            sys.exit(os.wait()[1] != 0)
        """)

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

    async def test_a_cancelled_request_is_free_unless_its_caller_has_gone(self) -> None:
        async def app(scope: Scope, receive: Receive, send: Send) -> None:
            await running.wait()
            await asyncio.Event().wait()

        running = asyncio.Barrier(2)
        metered = Metered(app, lambda scope: self.th.call(scope["path"], cost=400), grace=0)
        customers = []
        for kinds in ["http.request"], ["http.request", "http.disconnect"]:
            customers.append(customer())
            arrived: asyncio.Queue[Message] = asyncio.Queue()
            for kind in kinds:
                arrived.put_nowait({"type": kind})
            task = asyncio.create_task(metered({"type": "http", "path": customers[-1]}, arrived.get, self.send))
            await running.wait()
            task.cancel()
            with self.assertRaises(asyncio.CancelledError):
                await task
        await self.th.close(PATIENCE)
        self.assertEqual([spent(path) for path in customers], [(0, 0), (400, 0)])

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
