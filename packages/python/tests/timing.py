"""Prints the microseconds of a call, which is a begin and an end, through this package and through redis-py alone."""

import asyncio
import statistics
import time
import uuid
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager

import redis.asyncio
from harness import URL, admin, customer

from tallyhouse import AsyncTallyhouse

CALLS = 1000
acme = customer()
waits: dict[str, list[float]] = defaultdict(list)
processor: dict[str, float] = defaultdict(float)


@contextmanager
def timed(name: str) -> Iterator[None]:
    began, began_cpu = time.perf_counter(), time.process_time()
    yield
    waits[name].append(time.perf_counter() - began)
    processor[name] += time.process_time() - began_cpu


async def main() -> None:
    bare, async_bare = redis.Redis.from_url(URL), redis.asyncio.Redis.from_url(URL)
    async with AsyncTallyhouse(URL) as th, async_bare:
        for _ in range(CALLS):
            with timed("bare"):
                id = uuid.uuid4().hex
                for step in "TH.BEGIN", "TH.END":
                    bare.execute_command(step, acme, id, "tokens", 10)  # type: ignore[no-untyped-call]
            with timed("package"), admin.call(acme, tokens=10):
                pass
            with timed("async-bare"):
                id = uuid.uuid4().hex
                for step in "TH.BEGIN", "TH.END":
                    await async_bare.execute_command(step, acme, id, "tokens", 10)  # type: ignore[no-untyped-call]
            with timed("async-package"):
                async with th.call(acme, tokens=10):
                    pass
    for name, times in waits.items():
        print(f"{name}-median-µs {statistics.median(times) * 1e6:.0f}\n{name}-cpu-µs {processor[name] / CALLS * 1e6:.0f}")


asyncio.run(main())
