"""The client for asyncio. Its methods are those of Tallyhouse, which describes them."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import closing
from typing import Self, TypeVar, Unpack, cast

from ._call import BaseCall
from ._connections import Pool
from ._exit import CLOSE_TIMEOUT
from ._flows import Core, Flow, Send
from ._loops import Loops
from ._settings import Config, OnOutage, Settings
from ._values import Account, Amounts, Grant, Options

T = TypeVar("T")

# These options of redis-py take other values for asyncio than for the thread in the background.
_ONLY_FOR_ASYNCIO = ("connection_class", "encoder_class", "parser_class", "redis_connect_func", "retry")


class AsyncTallyhouse:
    """Takes the URLs of edges. It can be used in any event loop."""

    def __init__(self, *urls: str, **settings: Unpack[Settings]) -> None:
        config = Config(urls, settings)
        options = {name: value for name, value in config.redis.items() if name not in _ONLY_FOR_ASYNCIO}
        self._loops = Loops(config)
        self._core = Core(config, [Pool(url, options, 1) for url in config.urls], self._loops.post)

    def call(self, path: str, *, on_outage: OnOutage | None = None, **amounts: Unpack[Amounts]) -> "AsyncCall":
        return AsyncCall(self, path, amounts, self._core.config.policy(on_outage))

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
        await self._run(self._core.delete_account(path))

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
        return self._core.keeper.ends.waiting

    async def close(self, timeout: float = CLOSE_TIMEOUT) -> None:
        await self._run(self._core.close(timeout))
        await self._loops.disconnect()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _run(self, flow: Flow[T]) -> T:
        with closing(flow):
            try:
                step = next(flow)
                while True:
                    step = flow.send(await (self._loops.send(step) if isinstance(step, Send) else asyncio.sleep(step)))
            except StopIteration as stop:
                return cast(T, stop.value)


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
