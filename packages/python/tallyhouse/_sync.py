"""The client for threads."""

import time
from collections.abc import Iterator
from contextlib import closing
from typing import Self, TypeVar, Unpack, cast

from ._call import BaseCall
from ._connections import Pool
from ._exit import CLOSE_TIMEOUT
from ._flows import Core, Flow, Send
from ._settings import Config, OnOutage, Settings
from ._values import Account, Amounts, Grant, Options

T = TypeVar("T")


class Tallyhouse:
    """Takes the URLs of edges. It is safe for threads, and after a fork."""

    def __init__(self, *urls: str, **settings: Unpack[Settings]) -> None:
        config = Config(urls, settings)
        self._pools = [Pool(url, config.redis, config.max_connections) for url in config.urls]
        self._core = Core(config, [Pool(url, config.redis, 1) for url in config.urls], post=lambda _: False)

    def call(self, path: str, *, on_outage: OnOutage | None = None, **amounts: Unpack[Amounts]) -> "Call":
        """Its with block holds the amounts, or raises Refused. It is charged however the block ends."""
        return Call(self, path, amounts, self._core.config.policy(on_outage))

    def charge(
        self, path: str, *, id: str | None = None, on_outage: OnOutage | None = None, **amounts: Unpack[Amounts]
    ) -> Grant:
        """Charges the amounts and one request, or raises Refused."""
        return self._run(self._core.charge(path, id, on_outage, amounts))

    def grant(self, customer: str, id: str, n: int, *, expires_ms: int | None = None) -> None:
        """Adds to the balance, or makes a promotion that expires at a Unix time. It does so once for an id."""
        self._run(self._core.grant(customer, id, n, expires_ms))

    def refund(self, customer: str, id: str, n: int) -> None:
        self._run(self._core.refund(customer, id, n))

    def set_account(self, path: str, options: Options | None = None) -> None:
        self._run(self._core.set_options("TH.ACCOUNT", path, options))

    def account(self, path: str) -> Account | None:
        return self._run(self._core.account(path))

    def delete_account(self, path: str) -> None:
        self._run(self._core.delete_account(path))

    def accounts(
        self, prefix: str = "", *, customers: bool = False, spent: int | None = None, below: int | None = None
    ) -> Iterator[str]:
        cursor: str | None = "0"
        while cursor is not None:
            cursor, paths = self._run(self._core.page(prefix, cursor, customers, spent, below))
            yield from paths

    def set_tier(self, name: str, options: Options | None = None) -> None:
        self._run(self._core.set_options("TH.TIER", name, options))

    def tier(self, name: str) -> dict[str, str] | None:
        return self._run(self._core.tier(name))

    def tiers(self) -> list[str]:
        return self._run(self._core.tiers())

    @property
    def waiting(self) -> int:
        """The ends that the store has yet to take."""
        return self._core.keeper.ends.waiting

    def close(self, timeout: float = CLOSE_TIMEOUT) -> None:
        """Ends the open calls, and gives on_lost what the store does not take in time."""
        self._run(self._core.close(timeout))
        for pool in self._pools:
            pool.disconnect()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self, flow: Flow[T]) -> T:
        with closing(flow):
            try:
                step = next(flow)
                while True:
                    if isinstance(step, Send):
                        step = flow.send(self._pools[step.edge].exchange([step.tries], step.seconds)[0])
                    else:
                        time.sleep(step)
                        step = next(flow)
            except StopIteration as stop:
                return cast(T, stop.value)


class Call(BaseCall):
    def __init__(self, client: Tallyhouse, path: str, amounts: Amounts, on_outage: OnOutage) -> None:
        super().__init__(path, amounts, on_outage)
        self._client = client

    def extend(self, **amounts: Unpack[Amounts]) -> None:
        """Raises the hold to these amounts, or raises Refused and keeps it as it was."""
        self._client._run(self._client._core.extend(self, amounts))

    def __enter__(self) -> Self:
        self._client._run(self._client._core.begin(self))
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind is GeneratorExit:  # the collector may have called, in any thread
            self._client._core.end_later(self)
        else:
            self._client._run(self._client._core.end(self))
