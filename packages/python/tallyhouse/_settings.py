"""What a client is given, and its defaults."""

import logging
import re
from collections.abc import Callable, Mapping
from typing import Any, Literal, TypedDict

from redis.connection import parse_url

from ._values import Lost

log = logging.getLogger("tallyhouse")

OnOutage = Literal["refuse", "admit"]


class Settings(TypedDict, total=False):
    """Times are in seconds. The README has the defaults."""

    on_outage: OnOutage
    timeout: float
    lease: float
    keep: float
    idle: float
    on_lost: Callable[[Lost], None]
    redis: Mapping[str, Any]


def log_lost(lost: Lost) -> None:
    log.error("usage is lost: %s", lost)


class Config:
    """The settings, checked, and with their defaults."""

    def __init__(self, urls: tuple[str, ...], settings: Settings) -> None:
        unknown = settings.keys() - Settings.__annotations__.keys()
        if unknown:
            raise TypeError(f"unknown settings: {', '.join(sorted(unknown))}")
        self.urls = [_checked_url(url) for url in urls or ("redis://127.0.0.1:7379",)]
        self.on_outage: OnOutage = "refuse"
        self.on_outage = self.policy(settings.get("on_outage"))
        self.timeout = settings.get("timeout", 2.0)
        self.lease = settings.get("lease", 60.0)
        self.keep = settings.get("keep", 30.0)
        self.idle = settings.get("idle", 3600.0)
        if not (self.timeout > 0 and self.lease >= 1 and self.keep >= 30 and self.idle > 0):
            raise ValueError("timeout and idle must be above 0, lease at least 1, and keep at least 30")
        self.on_lost = settings.get("on_lost", log_lost)
        self.redis: dict[str, Any] = dict(settings.get("redis", {}))
        self.redis |= {"protocol": 3, "decode_responses": True, "encoding_errors": "surrogateescape"}
        self.max_connections: int = self.redis.pop("max_connections", None) or 100
        # Half the time goes to one try, so that another edge gets a chance.
        self.try_timeout: float = self.redis.pop("socket_timeout", None) or self.timeout / 2

    def policy(self, on_outage: OnOutage | None) -> OnOutage:
        if on_outage not in (None, "refuse", "admit"):
            raise ValueError(f'on_outage must be "refuse" or "admit", not {on_outage!r}')
        return on_outage or self.on_outage


def _checked_url(url: str) -> str:
    """A secret in base64 may have slashes. The error names no part of the URL, which may be a part of a secret."""
    url = re.sub(r"(?<=://)[^/:@?#]*:[^@?#]*@", lambda login: login[0].replace("/", "%2F"), url, count=1)
    try:
        parse_url(url)  # type: ignore[no-untyped-call]
        return url
    except ValueError:
        pass
    raise ValueError("give the URLs of edges, such as redis://127.0.0.1:7379, and percent-encode any ?, # or @ in a secret")
