"""One instance of LiteLLM's proxy, cut down to its rate limiter. It calls no model.

    GET /requests|tokens|parallel/KEY    asks to admit a request under that limit: 200, or 429
    GET /finish/KEY                      ends one of the key's requests that this instance has admitted

Each limit has room for five requests. PORT and REDIS_URL come from the environment.
"""

# ruff: noqa: E402 - LiteLLM is imported only once it cannot reach the network.

import asyncio
import collections
import os
import sys
import uuid

# LiteLLM would otherwise fetch each of these.
for resource in "MODEL_COST_MAP", "ANTHROPIC_BETA_HEADERS", "AUTOROUTER_PRESETS", "BLOG_POSTS", "POLICY_TEMPLATES":
    os.environ["LITELLM_LOCAL_" + resource] = "True"


def stay_on_loopback(event, args):
    """Ends the program before it can look up or reach another host."""
    host = args[0] if event == "socket.getaddrinfo" else args[1][0] if event == "socket.connect" else None
    if host not in (None, "127.0.0.1"):
        print("LiteLLM tried to reach", host, file=sys.stderr, flush=True)
        os._exit(1)


sys.addaudithook(stay_on_loopback)

import litellm
from aiohttp import web
from fastapi import HTTPException
from litellm.caching.redis_cache import RedisCache
from litellm.proxy._types import UserAPIKeyAuth
from litellm.proxy.proxy_server import general_settings, proxy_logging_obj as proxy

# A request reserves its max_tokens, and a few tokens for its text.
LIMITS = {"requests": {"rpm_limit": 5}, "tokens": {"tpm_limit": 5500}, "parallel": {"max_parallel_requests": 5}}
REQUEST = {"model": "gpt-4o", "messages": [{"role": "user", "content": "hi"}], "max_tokens": 1000}

running: dict[str, list] = collections.defaultdict(list)


async def serve_request(limit, key, admitted):
    """LiteLLM keeps a request's state in its task, so one task lasts from admission to the end."""
    auth = UserAPIKeyAuth(api_key=key, **LIMITS[limit])
    data = {**REQUEST, "litellm_call_id": uuid.uuid4().hex}
    try:
        data = await proxy.pre_call_hook(auth, data, "acompletion")
    except Exception as refusal:
        admitted.set_exception(refusal)
        return
    finished = asyncio.Event()
    running[key].append((finished, asyncio.current_task()))
    admitted.set_result(None)
    await finished.wait()
    await proxy.get_proxy_hook("parallel_request_limiter").async_post_call_success_hook(data, auth, litellm.ModelResponse())


async def admit(request):
    admitted = asyncio.get_running_loop().create_future()
    task = asyncio.create_task(serve_request(request.match_info["limit"], request.match_info["key"], admitted))
    try:
        await admitted
    except HTTPException as refusal:
        await task
        return web.Response(status=refusal.status_code, text=str(refusal.detail))
    return web.Response()


async def finish(request):
    if not running[request.match_info["key"]]:
        raise web.HTTPNotFound
    finished, task = running[request.match_info["key"]].pop()
    finished.set()
    await task
    return web.Response()


async def application():
    # After an error of the store, answer 503, and do not count alone.
    general_settings["fail_closed_rate_limit_enforcement"] = True
    proxy.update_values(redis_cache=RedisCache(url=os.environ["REDIS_URL"]))
    proxy._add_proxy_hooks()
    app = web.Application()
    app.add_routes([web.get("/finish/{key}", finish), web.get("/{limit}/{key}", admit)])
    return app


web.run_app(application(), host="127.0.0.1", port=int(os.environ["PORT"]), print=None)
