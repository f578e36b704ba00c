"""Python's rate limiters, on their default settings. See ../README.md."""

import functools
import os
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import django
import flask
import flask_limiter
import limits
import redis  # noqa: F401 - now, or limits may find it half imported by Django's thread
from django.conf import settings

URL, LIMIT = os.environ["REDIS_URL"], 5


class Limits:
    def __init__(self, strategy, seconds):
        self.limiter = strategy(limits.storage.storage_from_string(URL))
        self.item = limits.RateLimitItemPerSecond(LIMIT, seconds)

    def take(self, key):
        return self.limiter.hit(self.item, key)

    def peek(self, key):
        return self.limiter.get_window_stats(self.item, key).remaining

    def reset(self, key):
        self.limiter.clear(self.item, key)


class FlaskLimiter:
    def __init__(self, seconds):
        self.app = flask.Flask(__name__)
        self.limiter = flask_limiter.Limiter(lambda: flask.request.args["key"], app=self.app, storage_uri=URL)

        @self.app.route("/")
        @self.limiter.limit(f"{LIMIT} per {seconds} seconds")
        def index():
            return ""

    def take(self, key):
        status = self.app.test_client().get("/", query_string={"key": key}).status_code
        assert status in (200, 429), status
        return status == 200


class DjangoRatelimit:
    def __init__(self, seconds):
        self.rate = f"{LIMIT}/{seconds}s"

    def usage(self, key, increment):
        from django_ratelimit.core import get_usage

        return get_usage(django.http.HttpRequest(), group="example", key=lambda *_: key, rate=self.rate, increment=increment)

    def take(self, key):
        return not self.usage(key, True)["should_limit"]

    def peek(self, key):
        return max(LIMIT - self.usage(key, False)["count"], 0)


LIBRARIES: dict[str, Callable] = {
    "limits-fixed": functools.partial(Limits, limits.strategies.FixedWindowRateLimiter),
    "limits-sliding": functools.partial(Limits, limits.strategies.SlidingWindowCounterRateLimiter),
    "limits-moving": functools.partial(Limits, limits.strategies.MovingWindowRateLimiter),
    "flask-limiter": FlaskLimiter,
    # Django's settings are global, so a process has only one of these.
    "django-ratelimit": DjangoRatelimit,
    "django-redis": DjangoRatelimit,
}


@functools.cache
def limiter(library, seconds):
    return LIBRARIES[library](seconds)


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        _, library, action, key, seconds = self.path.split("/")
        result = getattr(limiter(library, int(seconds)), action)(key)
        self.send_response(429 if result is False else 200)
        self.end_headers()
        self.wfile.write(str(result).encode())

    def log_message(self, *_):
        pass


backend = os.environ.get("DJANGO_CACHE", "django.core.cache.backends.redis.RedisCache")
settings.configure(CACHES={"default": {"BACKEND": backend, "LOCATION": URL}})
django.setup()
ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
