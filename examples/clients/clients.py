"""redis-py in each mode, with threads and with asyncio. README.md says what it answers."""

import asyncio
import functools
import inspect
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, unquote, urlsplit

import redis
import redis.asyncio
from redis.backoff import NoBackoff
from redis.cache import CacheConfig

connecting = threading.Lock()
loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()


def wait(result):
    async def awaited():
        return await result

    return asyncio.run_coroutine_threadsafe(awaited(), loop).result() if inspect.isawaitable(result) else result


class CarefulCluster(redis.RedisCluster):
    """RedisCluster treats a pipeline's lost replies as redirections, and resends whatever its retry says. An edge never redirects."""

    def pipeline(self, *args, **kwargs):
        pipeline = super().pipeline(*args, **kwargs)
        strategy = pipeline._execution_strategy
        strategy.send_cluster_commands = functools.partial(strategy.send_cluster_commands, allow_redirections=False)
        return pipeline


class FixedOrder(list):
    """redis-py swaps the Sentinel that answers with its first. If two callers do that at once, the first is lost for good."""

    def __setitem__(self, index, sentinel):
        pass


def careful_transaction(client, function, *watches):
    """In place of client.transaction. A WatchError also stands for a lost reply, after which the transaction may have run."""
    while True:
        with client.pipeline(transaction=True) as pipeline:
            try:
                pipeline.watch(*watches)
                function(pipeline)
                return pipeline.execute()
            except redis.WatchError as error:
                if error.__context__ is not None:
                    raise


@functools.cache
def connect(query):
    settings = dict(parse_qsl(query))
    library = redis.asyncio if settings["library"] == "redis-py-asyncio" else redis
    addrs = [(host, int(port)) for host, port in (addr.split(":") for addr in settings["addrs"].split(","))]
    options: dict[str, Any] = {"socket_timeout": int(settings.get("timeout", 60)), "socket_connect_timeout": 60}
    if "secret" in settings:
        options.update(username="limiter", password=settings["secret"], ssl=True)
    if "careful" in settings:
        options.update(retry=library.retry.Retry(NoBackoff(), 0))
    if "cache" in settings:
        options.update(protocol=3, cache_config=CacheConfig())

    if settings["mode"] == "cluster":
        if len(addrs) > 1:
            options.update(dynamic_startup_nodes=False)  # or it forgets all edges but one
        cluster = CarefulCluster if "careful" in settings and library is redis else library.RedisCluster
        return wait(cluster(startup_nodes=[library.cluster.ClusterNode(*addr) for addr in addrs], **options))
    if settings["mode"] == "sentinel":
        sentinel = library.Sentinel(addrs, sentinel_kwargs=options, **options)
        sentinel.sentinels = FixedOrder(sentinel.sentinels)
        return sentinel.master_for("quotas")
    return library.Redis(host=addrs[0][0], port=addrs[0][1], **options)


def act(client, action, key):
    if action == "incr":
        return client.incr(key)
    if action == "script":
        return client.evalsha(wait(client.script_load("return redis.call('INCR', KEYS[1])")), 1, key)
    if action == "once":
        return client.execute_command("TH.ONCE", key, 600000, "INCR", key)
    if action == "guarded":
        return careful_transaction(client, lambda pipeline: pipeline.multi() or pipeline.incr(key), "guard")
    return client.pipeline(transaction=action == "transaction").incr(key).incr(key + ":2").execute()


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        url = urlsplit(self.path)
        try:
            with connecting:
                client = connect(url.query)
            status, body = 200, wait(act(client, *unquote(url.path).split("/")[1:]))
        except Exception as error:
            status, body = 500, error
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(str(body).encode())


ThreadingHTTPServer.request_queue_size = 256
ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
