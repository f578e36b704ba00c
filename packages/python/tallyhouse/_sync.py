"""The client for threads."""

import atexit
import threading
import time
from collections.abc import Iterator
from contextlib import closing
from typing import Any, Self, TypeVar, Unpack, cast
from weakref import WeakSet

import redis

from ._flows import BaseCall, Core, Flow, Miss, OnOutage, Send, Settings, failure_of
from ._values import Account, Amounts, Grant, Options, Rejected

T = TypeVar("T")


class Tallyhouse:
    """Takes the URLs of edges. It is safe for threads, and after a fork."""

    def __init__(self, *urls: str, **settings: Unpack[Settings]) -> None:
        self._core = Core(urls, settings, self._spawn)
        self._pools = [redis.BlockingConnectionPool.from_url(url, **self._core.redis_options) for url in self._core.urls]
        self._stopped = threading.Event()
        self._threads: WeakSet[threading.Thread] = WeakSet()
        atexit.register(self.close)

    def call(self, path: str, *, on_outage: OnOutage | None = None, **amounts: Unpack[Amounts]) -> "Call":
        """Its with block holds the amounts, or raises Refused. It is charged however the block ends."""
        return Call(self, path, amounts, self._core.policy(on_outage))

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
        self._run(self._core.ask("TH.ACCOUNT", "DEL", path))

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
        return self._core.waiting

    def close(self, timeout: float = 10.0) -> None:
        """Ends the open calls, and gives on_lost what the store does not take in time."""
        atexit.unregister(self.close)
        self._core.shut()
        self._stopped.set()
        for thread in list(self._threads):
            thread.join()
        self._run(self._core.drain(timeout))
        for pool in self._pools:
            pool.disconnect()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _run(self, flow: Flow[T], in_background: bool = False) -> T:
        pause = self._stopped.wait if in_background else time.sleep
        with closing(flow):
            try:
                step = next(flow)
                while not (in_background and self._stopped.is_set()):
                    try:
                        reply = self._send(step) if isinstance(step, Send) else pause(step)
                    except (Miss, Rejected) as failure:
                        step = flow.throw(failure)
                    else:
                        step = flow.send(reply)
            except StopIteration as stop:
                return cast(T, stop.value)
        return cast(T, None)

    def _send(self, send: Send) -> Any:
        """It goes below redis.Redis, which would not tell whether a command that failed was sent."""
        pool: Any = self._pools[send.edge]
        connection: Any = None
        try:
            connection = pool.get_connection()
            send.require_in_time()
            connection.send_command(*send.words)
            return connection.read_response()
        except BaseException as error:
            if connection is not None and not isinstance(error, redis.ResponseError):
                connection.disconnect()  # or the next command would get this one's reply
            if isinstance(error, (redis.RedisError, OSError)):
                raise failure_of(error, was_sent=connection is not None) from error
            raise
        finally:
            if connection is not None:
                pool.release(connection)

    def _spawn(self, flow: Flow[None]) -> None:
        thread = threading.Thread(target=self._run, args=(flow, True), name="tallyhouse", daemon=True)
        thread.start()
        self._threads.add(thread)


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

    def __exit__(self, *_: object) -> None:
        self._client._run(self._client._core.end(self))
