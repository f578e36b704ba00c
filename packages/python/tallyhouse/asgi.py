"""Middleware for Starlette, FastAPI and any other ASGI application on asyncio."""

import inspect
import json
from collections.abc import Awaitable, Callable, Mapping, MutableMapping
from contextlib import AsyncExitStack
from typing import Any

from ._async import AsyncCall
from ._values import Refused, Unavailable

Scope = MutableMapping[str, Any]
Message = MutableMapping[str, Any]
Receive = Callable[[], Awaitable[Message]]
Send = Callable[[Message], Awaitable[None]]
App = Callable[[Scope, Receive, Send], Awaitable[None]]


class Metered:
    """Makes each request or WebSocket a call, which lasts until the application has finished with it.

    call_for returns a call that has not been entered, or None for a request that is free.
    The application finds it in scope["state"]["call"], which is Starlette's request.state.call.
    """

    def __init__(self, app: App, call_for: Callable[[Scope], AsyncCall | None | Awaitable[AsyncCall | None]]) -> None:
        self.app, self.call_for = app, call_for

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
                return await _turn_away(scope, send, 429, refusal.headers(), body)
            except Unavailable:
                return await _turn_away(scope, send, 503, {"Retry-After": "1"}, {"error": "unavailable"})
            scope.setdefault("state", {})["call"] = call
            await _Exchange(call, receive, send).run(self.app, scope)


class _Exchange:
    """Waives a call that has failed with no usage reported, unless its caller hung up first."""

    def __init__(self, call: AsyncCall, receive: Receive, send: Send) -> None:
        self.call, self._receive, self._send = call, receive, send
        self.is_decided = False

    async def run(self, app: App, scope: Scope) -> None:
        try:
            await app(scope, self.receive, self.send)
        except Exception:
            self.decide(has_failed=True)
            raise

    def decide(self, has_failed: bool) -> None:
        if has_failed and not self.is_decided and not self.call.has_reported:
            self.call.waive()
        self.is_decided = True

    async def receive(self) -> Message:
        message = await self._receive()
        if message["type"] in ("http.disconnect", "websocket.disconnect"):
            self.decide(has_failed=False)
        return message

    async def send(self, message: Message) -> None:
        self.decide(has_failed=message.get("status", 0) >= 400 or message["type"] == "websocket.close")
        if message["type"] == "http.response.start":
            message = {**message, "headers": [*message.get("headers", ()), *_encode(self.call.grant.headers())]}
        await self._send(message)


def _encode(headers: Mapping[str, str]) -> list[tuple[bytes, bytes]]:
    return [(name.lower().encode(), value.encode()) for name, value in headers.items()]


async def _turn_away(scope: Scope, send: Send, status: int, headers: dict[str, str], body: object) -> None:
    if scope["type"] == "websocket":
        return await send({"type": "websocket.close", "code": 1013})
    content = json.dumps(body).encode()
    headers = headers | {"Content-Type": "application/json", "Content-Length": str(len(content))}
    await send({"type": "http.response.start", "status": status, "headers": _encode(headers)})
    await send({"type": "http.response.body", "body": content})
