"""Middleware for Starlette, FastAPI and any other ASGI application on asyncio."""

import asyncio
import inspect
import json
from collections.abc import Awaitable, Callable, Mapping, MutableMapping
from contextlib import AsyncExitStack, suppress
from time import monotonic
from typing import Any

from ._async import AsyncCall
from ._values import Refused, Unavailable

Scope = MutableMapping[str, Any]
Message = MutableMapping[str, Any]
Receive = Callable[[], Awaitable[Message]]
Send = Callable[[Message], Awaitable[None]]
App = Callable[[Scope, Receive, Send], Awaitable[None]]

_MOST_UNREAD = 1000


class Metered:
    """Makes each request or WebSocket a call, which lasts until the application has finished with it.

    call_for returns a call that has not been entered, or None for a request that is free.
    The application finds it in scope["state"]["call"], which is Starlette's request.state.call.
    If the caller hangs up, a first report may come for grace seconds after the application has returned.
    """

    def __init__(
        self, app: App, call_for: Callable[[Scope], AsyncCall | None | Awaitable[AsyncCall | None]], grace: float = 5.0
    ) -> None:
        self.app = app
        self.call_for = call_for
        self.grace = grace

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        call = None if scope["type"] == "lifespan" else self.call_for(scope)
        if inspect.isawaitable(call):
            call = await call
        if call is None:
            return await self.app(scope, receive, send)
        async with AsyncExitStack() as stack:
            try:
                await stack.enter_async_context(call)
            except Refused as refusal:
                body = {"error": "refused", "limit": refusal.limit, "level": refusal.level}
                return await _turn_away(scope, receive, send, 429, refusal.headers(), body)
            except Unavailable:
                return await _turn_away(scope, receive, send, 503, {"Retry-After": "1"}, {"error": "unavailable"})
            # Some servers give the same state to all requests of a connection.
            scope["state"] = {**scope.get("state", {}), "call": call}
            await _Exchange(call, scope, receive, send).run(self.app, self.grace)


class _Exchange:
    """With no usage reported, a call is free unless it has served something, or its caller hung up first."""

    def __init__(self, call: AsyncCall, scope: Scope, receive: Receive, send: Send) -> None:
        self._call = call
        self._scope = scope
        self._receive = receive
        self._send = send
        self._is_complete = False
        self._has_hung_up = False
        self._bytes_left: int | None = None

    async def run(self, app: App, grace: float) -> None:
        self._call._is_unserved = True
        try:
            await app(self._scope, self.receive, self.send)
        except Exception:
            self._decide(is_free=True)
            raise
        except asyncio.CancelledError:
            await self._look_for_hang_up()
            self._decide(is_free=True)
            raise
        finally:
            # A blocking generator reports in its "finally" only after the server has let go of it.
            if self._has_hung_up and not self._call.has_reported:
                self._call._grace_until = monotonic() + grace

    async def _look_for_hang_up(self) -> None:
        """A server cancels a request as it shuts down, and some do when the caller has gone. This reads only what has come."""
        with suppress(Exception, asyncio.CancelledError):
            async with asyncio.timeout(0):
                for _ in range(_MOST_UNREAD):
                    if self._call._is_unserved:
                        await self.receive()

    def _decide(self, is_free: bool) -> None:
        if is_free and self._call._is_unserved and not self._call.has_reported:
            self._call.waive()
        self._call._is_unserved = False

    def _hang_up(self) -> None:
        self._has_hung_up = not self._is_complete and self._scope["type"] == "http"
        self._decide(is_free=False)

    async def receive(self) -> Message:
        message = await self._receive()
        if message["type"] in ("http.disconnect", "websocket.disconnect"):
            self._hang_up()
        return message

    async def send(self, message: Message) -> None:
        if message["type"] == "http.response.start":
            message = self._start(message)
        elif message["type"] == "http.response.body":
            self._before_body(message)
        else:
            self._decide(is_free=message.get("status", 0) >= 300 or message["type"] == "websocket.close")
        try:
            await self._send(message)
        except OSError:
            self._hang_up()
            raise

    def _start(self, message: Message) -> Message:
        given = list(message.get("headers", ()))
        headers = {bytes(name).lower(): bytes(value) for name, value in given}
        lists_methods = b"allow" in headers or b"access-control-allow-methods" in headers
        # A handler has run for a 304.
        if message["status"] >= 300 and message["status"] != 304 or self._scope.get("method") == "OPTIONS" and lists_methods:
            self._decide(is_free=True)
        if headers.get(b"content-length", b"").isdigit():
            self._bytes_left = int(headers[b"content-length"])
        return {**message, "headers": [*given, *_encode(self._call.grant.headers())]}

    def _before_body(self, message: Message) -> None:
        size = len(message.get("body", b""))
        if self._bytes_left is not None:
            self._bytes_left -= size
        is_last = not message.get("more_body", False) or self._bytes_left == 0
        if size > 0 or is_last:
            self._decide(is_free=False)
        self._is_complete |= is_last


def _encode(headers: Mapping[str, str]) -> list[tuple[bytes, bytes]]:
    return [(name.lower().encode(), value.encode()) for name, value in headers.items()]


async def _turn_away(scope: Scope, receive: Receive, send: Send, status: int, headers: dict[str, str], body: object) -> None:
    response = "http.response"
    if scope["type"] == "websocket":
        await receive()  # websocket.connect
        response = "websocket.http.response"
        if response not in (scope.get("extensions") or {}):  # a close before the handshake would become a 403
            await send({"type": "websocket.accept"})
            return await send({"type": "websocket.close", "code": 1013, "reason": str(status)})
    content = json.dumps(body).encode()
    headers = headers | {"Content-Type": "application/json", "Content-Length": str(len(content))}
    await send({"type": f"{response}.start", "status": status, "headers": _encode(headers)})
    await send({"type": f"{response}.body", "body": content})
