"""packages_test.go starts the cluster, and names its edge and the switch of its outage in the environment."""

import asyncio
import os
import socket
import threading
import time
import urllib.request
import uuid
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from typing import Literal

import uvicorn

from tallyhouse import Account, Options, Tallyhouse
from tallyhouse.asgi import App

EDGE = os.environ["TALLYHOUSE_EDGE"]
URL = f"redis://{EDGE}"
PATIENCE = 60.0

admin = Tallyhouse(URL, timeout=PATIENCE)


def customer(options: Options | None = None) -> str:
    name = uuid.uuid4().hex
    admin.set_account(name, {"allowance": 1000, "lease": 600_000, "keep": 600_000, **(options or {})})
    return name


def account(path: str) -> Account:
    found = admin.account(path)
    assert found is not None
    return found


def spent(path: str) -> tuple[int, int]:
    """The cost that was charged, and the calls that are open."""
    level = account(path)
    return level["used"]["cost"], level["calls"]


def until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.01)


@contextmanager
def outage() -> Iterator[None]:
    switch = os.environ["TALLYHOUSE_SWITCH"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.open(switch + "/down").close()
    try:
        yield
    finally:
        opener.open(switch + "/up").close()


@asynccontextmanager
async def serving(app: App) -> AsyncIterator[tuple[str, int]]:
    listener = socket.create_server(("127.0.0.1", 0))
    server = uvicorn.Server(uvicorn.Config(app, log_level="critical"))
    task = asyncio.create_task(server.serve([listener]))
    try:
        yield listener.getsockname()
    finally:
        server.should_exit = True
        await asyncio.wait_for(task, PATIENCE)


Fault = Literal["lose reply", "lose reply and close", "hold", "delay"]
# A try that ends so only asks for the time.
PROBE = b"WITHIN\r\n$1\r\n0\r\n$1\r\n1\r\n"


class Proxy:
    """Stands before the edge. A fault strikes the next command that has its word, and can run."""

    def __init__(self, has_windows: bool = True) -> None:
        self.has_windows = has_windows
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"redis://127.0.0.1:{self.listener.getsockname()[1]}"
        self.faults: dict[bytes, Fault] = {}
        self.is_closed = self.is_full = False
        self.seen: list[bytes] = []
        self.holding, self.release, self.delivered = threading.Event(), threading.Event(), threading.Event()
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            threading.Thread(target=self._carry, args=(self.listener.accept()[0],), daemon=True).start()

    def _carry(self, near: socket.socket) -> None:
        host, port = EDGE.split(":")
        with near, socket.create_connection((host, int(port))) as far, suppress(OSError):
            fault: Fault | None = None

            def carry_replies() -> None:
                with suppress(OSError):
                    while (reply := far.recv(65536)) and fault is None:
                        near.sendall(reply)
                    self.is_closed |= fault == "lose reply and close"
                    if fault == "hold":
                        self.delivered.set()
                    near.shutdown(socket.SHUT_RDWR)

            replies = threading.Thread(target=carry_replies, daemon=True)
            replies.start()
            while fault is None and not self.is_closed and (request := near.recv(65536)) and not self.is_closed:
                if b"WITHIN" in request and not self.has_windows:
                    near.sendall(b"-ERR WITHIN needs format 11\r\n")
                    continue
                self.seen.append(request)
                if self.is_full:
                    near.sendall(b"-ERR max number of clients reached for this user\r\n")
                    near.shutdown(socket.SHUT_WR)
                    break
                words = [] if request.endswith(PROBE) else list(self.faults)
                fault = next((self.faults.pop(word) for word in words if word in request), None)
                if fault == "delay":  # for longer than the shortest receipt can be relied on
                    time.sleep(3.1)
                    fault = None
                if fault == "hold":
                    self.holding.set()
                    self.release.wait()
                far.sendall(request)
            if fault is None:
                far.shutdown(socket.SHUT_RDWR)
            replies.join()
