"""The async client's connections, of which each event loop has its own."""

import asyncio
from collections.abc import AsyncGenerator, Callable
from time import monotonic
from typing import Any

import redis.asyncio

from ._flows import Overslept, Send
from ._settings import Config
from ._tries import Miss, failure_of


class _Pools:
    """One loop's connections to each edge."""

    def __init__(self, config: Config) -> None:
        # We time each try ourselves. With a timeout, redis-py writes inside asyncio.wait_for, which in Python 3.11 can swallow a cancellation.
        options = config.redis | {"socket_timeout": None, "timeout": None, "max_connections": config.max_connections}
        self._pools: list[Any] = [redis.asyncio.BlockingConnectionPool.from_url(url, **options) for url in config.urls]
        self._discards: set[asyncio.Task[None]] = set()
        self.life = _life(self._pools, self._discards)

    async def send(self, send: Send) -> Any:
        pool = self._pools[send.edge]
        deadline = monotonic() + send.seconds
        connection: Any = None
        is_reusable = False
        try:
            async with asyncio.timeout(send.seconds):
                connection = await pool.get_connection()
                await connection.send_command(*send.tries.start(deadline - monotonic()))
                reply = await connection.read_response()
                is_reusable = True
                return reply
        except Miss as miss:
            is_reusable = True
            return miss
        except TimeoutError:
            return Overslept(max(0.0, monotonic() - deadline))
        except (redis.RedisError, OSError) as error:
            is_reusable = isinstance(error, redis.ResponseError)
            return failure_of(error)
        finally:
            if connection is not None and is_reusable:
                await pool.release(connection)
            elif connection is not None:
                # A task of its own does this, since a cancelled one may be cancelled again at each await.
                task = asyncio.create_task(_discard(pool, connection))
                self._discards.add(task)
                task.add_done_callback(self._discards.discard)


async def _discard(pool: Any, connection: Any) -> None:
    try:
        await connection.disconnect(nowait=True)  # or the next command would get this one's reply
    finally:
        await pool.release(connection)


async def _life(pools: list[Any], discards: set[asyncio.Task[None]]) -> AsyncGenerator[None, None]:
    """A loop closes its async generators as it ends, and those that are dropped. It has no other such hook."""
    try:
        yield
    finally:
        await asyncio.gather(*discards, return_exceptions=True)
        await asyncio.gather(*(pool.disconnect() for pool in pools), return_exceptions=True)


class Loops:
    def __init__(self, config: Config) -> None:
        self._config = config
        self._pools: dict[asyncio.AbstractEventLoop, _Pools] = {}

    async def send(self, send: Send) -> Any:
        loop = asyncio.get_running_loop()
        if loop not in self._pools:
            for ended in [known for known in list(self._pools) if known.is_closed()]:
                self._pools.pop(ended, None)
            self._pools[loop] = _Pools(self._config)
            await anext(self._pools[loop].life)
        return await self._pools[loop].send(send)

    def post(self, function: Callable[[], None]) -> bool:
        for loop in list(self._pools):
            if loop.is_running():
                try:
                    loop.call_soon_threadsafe(function)
                except RuntimeError:  # it has just been closed
                    continue
                return True
        return False

    async def disconnect(self) -> None:
        pools = self._pools.pop(asyncio.get_running_loop(), None)
        if pools is not None:
            await pools.life.aclose()
