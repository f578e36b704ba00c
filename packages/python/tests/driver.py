"""Does what the table in cases_test.go says, through one client: a line of JSON in, and a line of text out."""

import asyncio
import inspect
import json
import socket
import sys
import time
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import uvicorn
from starlette.applications import Starlette
from starlette.background import BackgroundTask
from starlette.requests import Request
from starlette.responses import Response, StreamingResponse
from starlette.routing import Route

from tallyhouse import AsyncTallyhouse, Lost, Rejected, Tallyhouse, Unavailable
from tallyhouse.asgi import Metered, Scope


def say(line: str) -> None:
    sys.stdout.write(line + "\n")
    sys.stdout.flush()


def on_lost(lost: Lost) -> None:
    say(f"lost {lost.amounts.get('cost', 0)}{' may have run' if lost.may_have_run else ''}")


class Driver:
    def __init__(self, is_async: bool, url: str, settings: dict[str, Any]) -> None:
        self.is_async = is_async
        self.th: Any = (AsyncTallyhouse if is_async else Tallyhouse)(url, on_lost=on_lost, **settings)
        self.threads = ThreadPoolExecutor(50)
        self.calls: list[Any] = []
        self.tasks: list[asyncio.Task[Any]] = []

    async def run(self, method: Callable[..., Any], *args: object, **options: object) -> Any:
        if inspect.iscoroutinefunction(method):
            return await method(*args, **options)
        return await asyncio.wrap_future(self.threads.submit(method, *args, **options))

    async def charge(self, path: str, cost: int, id: str | None = None) -> None:
        await self.run(self.th.charge, path, id=id, cost=cost)

    async def call(self, path: str, cost: int) -> None:
        await self.begin(path, cost)
        await self.end()
        self.calls.clear()

    async def begin(self, path: str, cost: int, count: int = 1) -> None:
        for start in range(0, count, 50):
            calls = [self.th.call(path, cost=cost) for _ in range(min(50, count - start))]
            await asyncio.gather(*(self.run(call.__aenter__ if self.is_async else call.__enter__) for call in calls))
            self.calls += calls

    async def used(self, cost: int) -> None:
        for call in self.calls:
            call.used(cost=cost)

    async def end(self) -> None:
        await asyncio.gather(*(self.run(call.__aexit__ if self.is_async else call.__exit__, None) for call in self.calls))

    async def account(self, path: str, options: dict[str, Any]) -> None:
        await self.run(self.th.set_account, path, options)

    async def tier(self, name: str, options: dict[str, Any]) -> None:
        await self.run(self.th.set_tier, name, options)

    async def close(self, seconds: float) -> None:
        await self.run(self.th.close, seconds)

    async def start(self, method: str, *args: object) -> None:
        """Does not wait for the outcome."""
        self.tasks.append(asyncio.create_task(self.do(method, *args)))
        await asyncio.sleep(0)

    async def busy(self, seconds: float) -> None:
        say("busy")
        time.sleep(seconds)

    async def join(self) -> str:
        return ", ".join(await asyncio.gather(*self.tasks))

    async def serve(self, path: str) -> str:
        app = Starlette(routes=[Route("/{how}", answer, methods=["GET", "OPTIONS"])])
        app.add_middleware(Metered, call_for=lambda scope: self.th.call(level(path, scope), cost=400), grace=600)
        listener = socket.create_server(("127.0.0.1", 0))
        self.tasks.append(asyncio.create_task(uvicorn.Server(uvicorn.Config(app, log_level="critical")).serve([listener])))
        return f"127.0.0.1:{listener.getsockname()[1]}"

    async def do(self, method: str, *args: object) -> str:
        try:
            return await getattr(self, method)(*args) or "ok"
        except Unavailable as error:
            return "Unavailable" + (", may have run" if error.may_have_run else "") + (f" as {error.id}" if error.id else "")
        except Rejected as error:
            return f"Rejected {error.code}"
        except Exception as error:
            return type(error).__name__


def level(path: str, scope: Scope) -> str:
    """A request's query names a level below the path."""
    return f"{path}/{scope['query_string'].decode()}".rstrip("/")


async def answer(request: Request) -> Response:
    async def failing() -> AsyncIterator[bytes]:
        yield b"Once" if how == "fails-later" else b""
        raise KeyError

    async def waiting() -> AsyncIterator[bytes]:
        await asyncio.Event().wait()
        yield b"Never"

    def endless() -> Iterator[bytes]:
        loop.call_soon_threadsafe(loop.create_task, report_after_the_hang_up())
        while True:
            time.sleep(0.01)
            yield b"more"

    async def report_after_the_hang_up() -> None:
        await asyncio.wait([task] if task else [])
        await asyncio.sleep(0.3)
        request.state.call.used(cost=30)

    how = request.path_params["how"]
    loop = asyncio.get_running_loop()
    task = asyncio.current_task()
    if how == "reports":
        request.state.call.used(cost=7)
    if how == "corrects":
        request.state.call.used(cost=500)
        return Response("Once", background=BackgroundTask(request.state.call.used, cost=300))
    if how.startswith("fails"):
        return StreamingResponse(failing())
    if how == "waits":
        return StreamingResponse(waiting())
    if how == "endless":
        return StreamingResponse(endless())
    if how == "methods":
        return Response(headers={"Allow": "GET"})
    return Response(status_code=int(how)) if how.isdigit() else Response("Once")


async def main() -> None:
    driver = Driver(sys.argv[1] == "async", sys.argv[2], json.loads(sys.argv[3]))
    lines = asyncio.StreamReader(limit=2**20)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async for line in lines:
        words = json.loads(line)
        if words == ["exit"]:
            return
        say(await driver.do(*words))


if __name__ == "__main__":
    asyncio.run(main())
