import asyncio
import unittest
from collections.abc import AsyncIterator
from contextlib import suppress

from harness import PATIENCE, URL, Proxy, account, customer, outage, serving, spent, until
from starlette.applications import Starlette
from starlette.middleware import Middleware
from starlette.requests import Request
from starlette.responses import Response, StreamingResponse
from starlette.routing import Route

from tallyhouse import AsyncCall, AsyncTallyhouse, Lost, Refused
from tallyhouse.asgi import Metered, Scope


class WithClient(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.proxy, self.acme = Proxy(), customer({"requests/day": 100})
        self.lost: list[Lost] = []
        client = AsyncTallyhouse(self.proxy.url, timeout=PATIENCE, keep=600, lease=600, on_lost=self.lost.append)
        self.th = await self.enterAsyncContext(client)

    async def expect(self, cost: int, calls: int = 0) -> None:
        await asyncio.to_thread(until, lambda: self.th.waiting == 0 and spent(self.acme) == (cost, calls))
        self.assertEqual(self.lost, [])


class Async(WithClient):
    async def test_every_command_survives_a_lost_reply(self) -> None:
        words = b"TH.BEGIN", b"TH.END", b"TH.CHARGE", b"TH.GRANT", b"TH.REFUND", b"TH.TIER", b"TH.ACCOUNT"
        self.proxy.faults = dict.fromkeys(words, "lose reply")
        await self.th.set_tier(self.acme, {"calls": 1})
        await self.th.set_account(self.acme, {"tier": self.acme, "allowance": 0})
        await self.th.grant(self.acme, "payment", 500)
        async with self.th.call(self.acme, cost=100) as call:
            await call.extend(cost=200)
        await self.th.charge(self.acme, cost=20)
        await self.th.refund(self.acme, "sorry", 3)
        await self.expect(220)
        self.assertEqual(await self.th.account(self.acme), account(self.acme))
        self.assertEqual((account(self.acme)["balance"], self.proxy.faults), (283, {}))
        self.assertEqual([path async for path in self.th.accounts(self.acme)], [self.acme])
        self.assertEqual(await self.th.tier(self.acme), {"calls": "1"})

    async def test_tasks_never_overspend(self) -> None:
        async def spend() -> bool:
            with suppress(Refused):
                async with self.th.call(self.acme, cost=50):
                    return True
            return False

        self.assertEqual(sum(await asyncio.gather(*(spend() for _ in range(50)))), 20)
        await self.expect(1000)

    async def test_a_cancelled_call_pays_only_if_its_block_was_entered(self) -> None:
        async def work() -> None:
            async with self.th.call(self.acme, cost=100):
                if word is None:
                    self.proxy.holding.set()
                    await asyncio.sleep(PATIENCE)

        for word, cost in (b"TH.BEGIN", 0), (None, 100), (b"TH.END", 200):
            for event in self.proxy.holding, self.proxy.release, self.proxy.delivered:
                event.clear()
            self.proxy.faults = {word: "hold"} if word else {}
            task = asyncio.create_task(work())
            await asyncio.to_thread(until, self.proxy.holding.is_set)
            task.cancel()
            with self.assertRaises(asyncio.CancelledError):
                await task
            await self.expect(cost)
            if word:
                self.proxy.release.set()
                await asyncio.to_thread(until, self.proxy.delivered.is_set)
                self.assertEqual(spent(self.acme), (cost, 0))

    async def test_no_cancellation_is_swallowed_or_leaves_a_hold(self) -> None:
        async def work() -> None:
            async with self.th.call(self.acme):
                await asyncio.Event().wait()

        for turns in range(40):  # of the event loop, so that it strikes at each await on the way
            await self.th.account(self.acme)
            task = asyncio.create_task(work())
            for _ in range(turns):
                await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task], timeout=PATIENCE)
            self.assertTrue(task.cancelled(), f"after {turns} turns")
        await self.expect(0)

    async def test_a_try_that_gets_no_reply_is_repeated(self) -> None:
        self.proxy.faults = {b"TH.CHARGE": "hold"}
        async with AsyncTallyhouse(self.proxy.url, timeout=PATIENCE, keep=600, redis={"socket_timeout": 1}) as th:
            await th.charge(self.acme, cost=20)
        self.proxy.release.set()
        await asyncio.to_thread(until, self.proxy.delivered.is_set)
        await self.expect(20)

    async def test_a_long_call_is_renewed(self) -> None:
        await self.th.set_account(self.acme, {"lease": 1000})
        async with AsyncTallyhouse(URL, timeout=PATIENCE, lease=1) as th, th.call(self.acme, cost=100):
            await asyncio.sleep(2.1)
            await self.expect(0, calls=1)


class Asgi(WithClient):
    async def asyncSetUp(self) -> None:
        await super().asyncSetUp()
        self.finish = asyncio.Event()

        def call_for(scope: Scope) -> AsyncCall | None:
            return None if scope["path"] == "/free" else self.th.call(self.acme, cost=400)

        app = Starlette(routes=[Route("/{how}", self.answer)], middleware=[Middleware(Metered, call_for=call_for)])
        self.address = await self.enterAsyncContext(serving(app))

    async def answer(self, request: Request) -> Response:
        async def stream() -> AsyncIterator[bytes]:
            if how == "counting":
                request.state.call.used(cost=3)
            yield b"Once"
            await self.finish.wait()
            request.state.call.used(cost=7)

        how = request.path_params["how"]
        if how == "raising":
            raise KeyError
        return StreamingResponse(stream()) if how in ("stream", "counting") else Response(status_code=404)

    async def get(self, how: str, status: int) -> tuple[str, asyncio.StreamWriter]:
        reader, writer = await asyncio.open_connection(*self.address)
        self.addCleanup(writer.close)
        writer.write(f"GET /{how} HTTP/1.1\r\nHost: test\r\n\r\n".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).decode()
        self.assertIn(f" {status} ", head)
        if status == 200:
            await reader.readuntil(b"Once")
        return head, writer

    async def test_a_stream_is_held_until_it_ends(self) -> None:
        self.assertIn("ratelimit-remaining: 99", (await self.get("stream", 200))[0])
        await self.get("stream", 200)
        self.assertIn("retry-after: 1\r", (await self.get("stream", 429))[0])
        await self.get("free", 404)
        await self.expect(0, calls=2)
        self.finish.set()
        await self.expect(14)

    async def test_a_caller_who_hangs_up_pays_what_was_reported_or_else_the_estimate(self) -> None:
        for how, cost in ("stream", 400), ("counting", 403):
            (await self.get(how, 200))[1].close()
            await self.expect(cost)

    async def test_a_failure_is_free(self) -> None:
        await self.get("missing", 404)
        await self.get("raising", 500)
        await self.expect(0)

    async def test_a_stream_that_ends_in_an_outage_is_charged_after_it(self) -> None:
        await self.get("stream", 200)
        with outage():
            self.finish.set()
            await self.get("stream", 503)
            await asyncio.to_thread(until, lambda: self.th.waiting > 0)
        await self.expect(7)
