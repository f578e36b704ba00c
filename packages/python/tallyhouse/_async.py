"""The client for asyncio. Its methods are those of Tallyhouse, which describes them."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import closing
from typing import Any, Self, TypeVar, Unpack, cast

import redis.asyncio

from ._flows import BaseCall, Core, Flow, Miss, OnOutage, Send, Settings, failure_of
from ._values import Account, Amounts, Grant, Options, Rejected

T = TypeVar("T")


class AsyncTallyhouse:
    """Takes the URLs of edges, and belongs to one event loop. Close it before that ends."""

    def __init__(self, *urls: str, **settings: Unpack[Settings]) -> None:
        self._core = Core(urls, settings, self._spawn)
        # With a timeout of its own, redis-py writes inside asyncio.wait_for, which in Python 3.11 can swallow a cancellation.
        self._try_timeout = self._core.redis_options["socket_timeout"]
        options = self._core.redis_options | {"socket_timeout": None}
        self._pools = [redis.asyncio.BlockingConnectionPool.from_url(url, **options) for url in self._core.urls]
        self._tasks: set[asyncio.Task[None]] = set()

    def call(self, path: str, *, on_outage: OnOutage | None = None, **amounts: Unpack[Amounts]) -> "AsyncCall":
        return AsyncCall(self, path, amounts, self._core.policy(on_outage))

    async def charge(
        self, path: str, *, id: str | None = None, on_outage: OnOutage | None = None, **amounts: Unpack[Amounts]
    ) -> Grant:
        return await self._run(self._core.charge(path, id, on_outage, amounts))

    async def grant(self, customer: str, id: str, n: int, *, expires_ms: int | None = None) -> None:
        await self._run(self._core.grant(customer, id, n, expires_ms))

    async def refund(self, customer: str, id: str, n: int) -> None:
        await self._run(self._core.refund(customer, id, n))

    async def set_account(self, path: str, options: Options | None = None) -> None:
        await self._run(self._core.set_options("TH.ACCOUNT", path, options))

    async def account(self, path: str) -> Account | None:
        return await self._run(self._core.account(path))

    async def delete_account(self, path: str) -> None:
        await self._run(self._core.ask("TH.ACCOUNT", "DEL", path))

    async def accounts(
        self, prefix: str = "", *, customers: bool = False, spent: int | None = None, below: int | None = None
    ) -> AsyncIterator[str]:
        cursor: str | None = "0"
        while cursor is not None:
            cursor, paths = await self._run(self._core.page(prefix, cursor, customers, spent, below))
            for path in paths:
                yield path

    async def set_tier(self, name: str, options: Options | None = None) -> None:
        await self._run(self._core.set_options("TH.TIER", name, options))

    async def tier(self, name: str) -> dict[str, str] | None:
        return await self._run(self._core.tier(name))

    async def tiers(self) -> list[str]:
        return await self._run(self._core.tiers())

    @property
    def waiting(self) -> int:
        return self._core.waiting

    async def close(self, timeout: float = 10.0) -> None:
        self._core.shut()
        for task in self._tasks:
            if task.get_name() == "tallyhouse":
                task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await self._run(self._core.drain(timeout))
        for pool in self._pools:
            await pool.disconnect()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _run(self, flow: Flow[T]) -> T:
        with closing(flow):
            try:
                step = next(flow)
                while True:
                    try:
                        reply = await (self._send(step) if isinstance(step, Send) else asyncio.sleep(step))
                    except (Miss, Rejected) as failure:
                        step = flow.throw(failure)
                    else:
                        step = flow.send(reply)
            except StopIteration as stop:
                return cast(T, stop.value)

    async def _send(self, send: Send) -> Any:
        pool = self._pools[send.edge]
        connection: Any = None
        try:
            async with asyncio.timeout(self._try_timeout):
                connection = await pool.get_connection()  # type: ignore[no-untyped-call]
                send.require_in_time()
                await connection.send_command(*send.words)
                return await connection.read_response()
        except BaseException as error:
            if connection is not None and not isinstance(error, redis.ResponseError):
                # A task of its own does this, since a cancelled one may be cancelled again at each await.
                self._keep_task(asyncio.create_task(self._discard(send.edge, connection)))
                connection, was_sent = None, True
            else:
                was_sent = connection is not None
            if isinstance(error, (redis.RedisError, OSError)):
                raise failure_of(error, was_sent) from error
            raise
        finally:
            if connection is not None:
                await pool.release(connection)

    async def _discard(self, edge: int, connection: Any) -> None:
        try:
            await connection.disconnect(nowait=True)  # or the next command would get this one's reply
        finally:
            await self._pools[edge].release(connection)

    def _spawn(self, flow: Flow[None]) -> None:
        self._keep_task(asyncio.create_task(self._run(flow), name="tallyhouse"))

    def _keep_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)


class AsyncCall(BaseCall):
    def __init__(self, client: AsyncTallyhouse, path: str, amounts: Amounts, on_outage: OnOutage) -> None:
        super().__init__(path, amounts, on_outage)
        self._client = client

    async def extend(self, **amounts: Unpack[Amounts]) -> None:
        await self._client._run(self._client._core.extend(self, amounts))

    async def __aenter__(self) -> Self:
        await self._client._run(self._client._core.begin(self))
        return self

    async def __aexit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is None or issubclass(kind, Exception):
            await self._client._run(self._client._core.end(self))
        else:  # a task that is cancelled must not wait
            self._client._core.end_later(self)
