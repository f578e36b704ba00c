"""What callers give and get, and how the store spells it."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple, NotRequired, TypedDict

METERS = ("cost", "tokens", "units")
MAX_AMOUNT = 10**15
MAX_LEVELS = 4
MAX_LEVEL_BYTES = 64
MAX_ID_BYTES = 128
# Far more than any sound command needs, and far less than makes an edge close the connection.
MAX_COMMAND_BYTES = 16_384

Words = tuple[str | int, ...]

Options = Mapping[str, str | int | bool | None]
"""Such as {"tier": "pro", "tokens/minute": 1000, "suspended": True}. None and False remove an option."""


class Amounts(TypedDict, total=False):
    cost: int
    tokens: int
    units: int


class Statement(TypedDict):
    number: int
    start: int
    end: int
    tier: str
    totals: dict[str, int]


class Account(TypedDict):
    """The reply of TH.ACCOUNT GET. Only a customer has the fields that are not required."""

    options: dict[str, str]
    tier: str
    calls: int
    used: dict[str, int]
    left: dict[str, int]
    start: NotRequired[int]
    end: NotRequired[int]
    available: NotRequired[int]
    held: NotRequired[int]
    balance: NotRequired[int]
    allowance_left: NotRequired[int]
    promotions: NotRequired[list[list[int]]]
    totals: NotRequired[dict[str, int]]
    statements: NotRequired[list[Statement]]
    refusals: NotRequired[list[list[str | int]]]


class RequestLimit(NamedTuple):
    """The limit on requests that has the least left."""

    size: int
    remaining: int
    reset_after_ms: int


class Grant(NamedTuple):
    """Both fields are None for a request that was admitted in an outage."""

    available: int | None = None
    requests: RequestLimit | None = None

    def headers(self) -> dict[str, str]:
        if self.requests is None:
            return {}
        return {
            "RateLimit-Limit": str(self.requests.size),
            "RateLimit-Remaining": str(self.requests.remaining),
            "RateLimit-Reset": _seconds(self.requests.reset_after_ms),
        }


@dataclass(frozen=True)
class Lost:
    """Usage that was given up. Unless it may have been charged, charge it by hand."""

    path: str
    id: str
    amounts: Amounts
    may_have_run: bool
    cause: str


class TallyhouseError(Exception):
    pass


class Refused(TallyhouseError):
    """A limit, "money", "suspended" or "unknown" is in the way. The wait is None if waiting does not help."""

    def __init__(
        self, limit: str, level: int, retry_after_ms: int | None, available: int, requests: RequestLimit | None
    ) -> None:
        super().__init__(limit, level, retry_after_ms, available, requests)
        self.limit, self.level, self.retry_after_ms = limit, level, retry_after_ms
        self.available, self.requests = available, requests

    def __str__(self) -> str:
        if self.limit == "unknown":
            return "refused, since the customer has not been set"
        return f"refused by {self.limit} at level {self.level}"

    def headers(self) -> dict[str, str]:
        headers = {"RateLimit-Remaining": "0"}
        if self.requests is not None and self.limit.startswith("requests/"):
            headers["RateLimit-Limit"] = str(self.requests.size)
        if self.retry_after_ms is not None:
            headers["RateLimit-Reset"] = headers["Retry-After"] = _seconds(self.retry_after_ms)
        return headers


class Unavailable(TallyhouseError):
    """The store gave no answer in time. A charge that may have run can be repeated with the error's id."""

    def __init__(self, message: str, may_have_run: bool = False) -> None:
        super().__init__(message)
        self.may_have_run = may_have_run
        self.id: str | None = None


class Rejected(TallyhouseError):
    """The store answered with an error that a repeat would get too. The code is such as ERR, NOPERM or OOM."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code

    def __str__(self) -> str:
        return " ".join(self.args)


def path(*levels: str) -> str:
    """Joins levels as an edge does for Envoy, so that a slash in one cannot name another's account."""
    return "/".join(level.replace("%", "%25").replace("/", "%2F") for level in levels)


def _seconds(ms: int) -> str:
    return str(math.ceil(ms / 1000))


def whole(name: str, n: int) -> int:
    if not isinstance(n, int) or isinstance(n, bool):
        raise TypeError(f"{name} must be an int, not {n!r}")
    return int(n)


def text(name: str, value: str) -> str:
    """Raises now what would pass for an outage, or would stop the sender of ends."""
    if not isinstance(value, str):
        raise TypeError(f"{name} must be a str, not {value!r}")
    # Surrogates may stand for bytes that are no UTF-8, as in a listing. They must not spell other text.
    if not value.isascii() and _bytes(value).decode(errors="surrogateescape") != value:
        raise ValueError(f"{name} has lone surrogates")
    return value


def _bytes(value: str) -> bytes:
    return value.encode(errors="surrogateescape")


def sendable(words: Words) -> Words:
    size = sum(len(_bytes(text("a path, a name or an id", word))) for word in words if not isinstance(word, int))
    if size > MAX_COMMAND_BYTES:
        raise Rejected("ERR", "a path, a name, an id or an option is too long")
    return words


def require_request(path: str, id: str) -> None:
    """Raises what the store would, so that no outage admits a request which could never be charged."""
    levels = _bytes(text("path", path)).split(b"/", MAX_LEVELS)
    if len(levels) > MAX_LEVELS or not all(0 < len(level) <= MAX_LEVEL_BYTES for level in levels):
        raise Rejected("ERR", f"a path has 1 to {MAX_LEVELS} levels, of 1 to {MAX_LEVEL_BYTES} bytes each")
    if not 0 < len(_bytes(text("id", id))) <= MAX_ID_BYTES:
        raise Rejected("ERR", f"an id has 1 to {MAX_ID_BYTES} bytes")


def checked(amounts: Mapping[str, Any]) -> dict[str, int]:
    """Raises now what the store would say only when the call ends."""
    for meter, n in amounts.items():
        if meter not in METERS:
            raise TypeError(f"the meters are cost, tokens and units, not {meter!r}")
        if not 0 <= whole(meter, n) <= MAX_AMOUNT:
            raise ValueError(f"{meter} must be from 0 to {MAX_AMOUNT}, not {n}")
    return {meter: int(n) for meter, n in amounts.items()}


def amount_words(amounts: Mapping[str, int]) -> Words:
    return tuple(word for pair in amounts.items() for word in pair)


def option_words(options: Options) -> Words:
    words: list[str | int] = []
    for name, value in options.items():
        if value is None or isinstance(value, bool):
            value = "yes" if value else "-"
        words += name, value if isinstance(value, str) else whole(name, value)
    return tuple(words)


def grant_of(reply: list[Any]) -> Grant:
    granted, limit, level, wait_ms, available, left = reply
    requests = RequestLimit(*left) if left else None
    if not granted:
        raise Refused(limit, level, wait_ms if wait_ms >= 0 else None, available, requests)
    return Grant(available, requests)
