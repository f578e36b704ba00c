"""Everything that both clients decide, with no I/O.

A flow is a generator that yields what it wants done: a Send, or the seconds of a pause. A client answers a Send
with the reply, or throws a Miss or a Rejected into the flow. It closes a flow whose caller has been cancelled.
"""

import logging
import os
import random
import secrets
import threading
from collections import deque
from collections.abc import Callable, Generator, Mapping
from dataclasses import dataclass
from time import monotonic
from typing import Any, Literal, NamedTuple, TypedDict, TypeVar, Unpack, cast

from redis import exceptions

from ._values import (
    Account,
    Amounts,
    Grant,
    Lost,
    Options,
    Rejected,
    TallyhouseError,
    Unavailable,
    Words,
    amount_words,
    checked,
    grant_of,
    option_words,
    text,
    whole,
)

log = logging.getLogger("tallyhouse")

# A try can run this many seconds after it was sent: 22 in a partition, and 5 inside the store.
LATEST_TRY = 27.0
FIRST_PAUSE, LONGEST_PAUSE = 0.01, 0.5
NEVER = float("inf")
MAX_WAITING = 100_000

OnOutage = Literal["refuse", "admit"]


class Settings(TypedDict, total=False):
    """Times are in seconds. The README has the defaults."""

    on_outage: OnOutage
    timeout: float
    lease: float
    keep: float
    on_lost: Callable[[Lost], None]
    redis: Mapping[str, Any]


class Send(NamedTuple):
    edge: int
    words: Words
    # After this it could charge twice.
    by: float

    def require_in_time(self) -> None:
        """A client calls this once it has its connection, for which it may have waited."""
        if monotonic() > self.by:
            raise Miss("an earlier try may have run, and its receipt may be gone")


T = TypeVar("T")
Flow = Generator[Send | float, Any, T]


class Miss(Exception):
    """One try without an outcome."""

    def __init__(self, message: str, may_have_run: bool = False, code: str = "") -> None:
        super().__init__(message)
        self.may_have_run, self.code = may_have_run, code


def failure_of(error: Exception, was_sent: bool) -> Exception:
    """Takes an error of redis-py or of a socket."""
    if isinstance(error, exceptions.AuthenticationError):
        return Rejected("NOAUTH", str(error))
    first_word = str(error).partition(" ")[0]
    code = (getattr(error, "status_code", None) or first_word).rstrip(":")
    if code in ("TRYAGAIN", "LOADING", "CLUSTERDOWN") or str(error).startswith("max number of clients"):
        return Miss(str(error), code=code)
    if isinstance(error, exceptions.ResponseError) and code != "UNKNOWN":
        return Rejected(code, str(error).removeprefix(code + " "))
    return Miss(str(error) or repr(error), may_have_run=was_sent)


class Doubt:
    """Remembers when the first try that may have run was sent."""

    since: float | None = None


@dataclass
class End:
    path: str
    id: str
    amounts: dict[str, int]
    doubt: Doubt
    # Until then its call is open, unless a try has ended it.
    open_until: float = 0.0

    @property
    def charges(self) -> bool:
        return any(self.amounts.values())

    def give_up(self, cause: object) -> Lost | None:
        if not self.charges:
            return None  # the hold lapses by itself
        return Lost(self.path, self.id, cast(Amounts, self.amounts), self.doubt.since is not None, str(cause))


def customer_of(path: str) -> str:
    return path.partition("/")[0]


class Debts:
    """Counts each customer's waiting ends that charge, and knows until when all of them are surely held."""

    def __init__(self) -> None:
        self._of: dict[str, tuple[int, float]] = {}

    def count(self, end: End, change: int) -> None:
        if end.charges:
            customer = customer_of(end.path)
            ends, held_until = self._of.get(customer, (0, NEVER))
            self._of[customer] = ends + change, min(held_until, end.open_until)
            if ends + change <= 0:
                del self._of[customer]

    def may_be_unheld(self, path: str) -> bool:
        return self._of.get(customer_of(path), (0, NEVER))[1] < monotonic()


def log_lost(lost: Lost) -> None:
    log.error("usage is lost: %s", lost)


class BaseCall:
    """What a call can do without the store."""

    def __init__(self, path: str, amounts: Amounts, on_outage: OnOutage) -> None:
        self.path = text("path", path)
        self.id = secrets.token_urlsafe(12)
        self.grant = Grant()
        self._on_outage = on_outage
        self._held = checked(amounts)
        self._used: dict[str, int] = {}
        self._state: Literal["new", "open", "over"] = "new"
        self._held_at = float("-inf")

    def used(self, **amounts: Unpack[Amounts]) -> None:
        """Says what the call has used so far. A meter that is never named is charged as it was held."""
        self._require_open()
        self._used = self._used | checked(amounts)

    def waive(self) -> None:
        """Charges nothing, unless used() says otherwise."""
        self._require_open()
        self._used = dict.fromkeys(self._held, 0) | self._used

    @property
    def has_reported(self) -> bool:
        return bool(self._used)

    def _require_open(self) -> None:
        if self._state != "open":
            raise TallyhouseError(f"the call is {self._state}; use it inside its with block")

    def _begin_words(self, amounts: dict[str, int]) -> Words:
        return ("TH.BEGIN", self.path, self.id, *amount_words(amounts), "LEFT")


class Core:
    """It is safe for threads. spawn runs a flow in the background."""

    def __init__(self, urls: tuple[str, ...], settings: Settings, spawn: Callable[[Flow[None]], None]) -> None:
        if unknown := settings.keys() - Settings.__annotations__.keys():
            raise TypeError(f"unknown settings: {', '.join(sorted(unknown))}")
        self.urls = urls or ("redis://127.0.0.1:7379",)
        self.on_outage: OnOutage = "refuse"
        self.on_outage = self.policy(settings.get("on_outage"))
        self.timeout = settings.get("timeout", 2.0)
        self.lease = settings.get("lease", 60.0)
        self.keep = settings.get("keep", 30.0)
        if not (self.timeout > 0 and self.lease >= 1 and self.keep >= 30):
            raise ValueError("timeout must be above 0, lease at least 1, and keep at least 30")
        self.on_lost = settings.get("on_lost", log_lost)
        # Half the time goes to one try, so that another edge gets a chance.
        waits = dict.fromkeys(("socket_timeout", "socket_connect_timeout", "timeout"), self.timeout / 2)
        self.redis_options: dict[str, Any] = {"max_connections": 100, **waits, **settings.get("redis", {})}
        self.redis_options |= {"protocol": 3, "decode_responses": True, "encoding_errors": "surrogateescape"}
        self._spawn = spawn
        self._edge = random.randrange(len(self.urls))
        self._is_closed = False
        self._start_afresh()

    def _start_afresh(self) -> None:
        self._pid = os.getpid()
        self._lock = threading.Lock()
        self._open: set[BaseCall] = set()
        self._waiting: deque[End] = deque()
        self._debts = Debts()
        self._is_renewing = self._is_sending = False

    def _leave_parents_work(self) -> None:
        if self._pid != os.getpid():
            self._start_afresh()

    def policy(self, on_outage: OnOutage | None) -> OnOutage:
        if on_outage not in (None, "refuse", "admit"):
            raise ValueError(f'on_outage must be "refuse" or "admit", not {on_outage!r}')
        return on_outage or self.on_outage

    @property
    def waiting(self) -> int:
        return len(self._waiting)

    def _try(self, words: Words, doubt: Doubt, needs_receipt: bool = False) -> Flow[Any]:
        edge, sent_at, may_have_run = self._edge, monotonic(), True
        try:
            reply = yield Send(edge, words, self._last_repeat(doubt) if needs_receipt else NEVER)
            may_have_run = False
            return reply
        except Rejected:
            may_have_run = False
            raise
        except Miss as miss:
            may_have_run = miss.may_have_run
            self._edge = (edge + 1) % len(self.urls)
            raise
        finally:
            if may_have_run and doubt.since is None:
                doubt.since = sent_at

    def _last_repeat(self, doubt: Doubt) -> float:
        """A try that is sent by then will surely find the receipt of an earlier one."""
        return NEVER if doubt.since is None else doubt.since + self.keep - LATEST_TRY

    def _await_debts(self, path: str) -> Flow[None]:
        """Usage that waits here may have lost its hold, and the store would then grant the same money again."""
        self._leave_parents_work()
        deadline = monotonic() + self.timeout
        while self._debts.may_be_unheld(path):
            if monotonic() > deadline:
                raise Unavailable("the store has yet to take this customer's earlier usage")
            yield 5 * FIRST_PAUSE

    def ask(self, *words: str | int, doubt: Doubt | None = None, needs_receipt: bool = False) -> Flow[Any]:
        if self._is_closed:
            raise TallyhouseError("the client is closed")
        words = tuple(word if isinstance(word, int) else text("a path, a name or an id", word) for word in words)
        doubt, deadline, pause, edges_down = doubt or Doubt(), monotonic() + self.timeout, FIRST_PAUSE, 0
        while True:
            try:
                return (yield from self._try(words, doubt, needs_receipt))
            except Miss as miss:
                cause = miss
            edges_down += cause.code == "CLUSTERDOWN"  # that edge has waited already
            if edges_down < len(self.urls) and monotonic() + pause < deadline:
                yield random.uniform(pause / 2, pause)
                pause = min(2 * pause, LONGEST_PAUSE)
                if not needs_receipt or monotonic() < self._last_repeat(doubt):
                    continue
            raise Unavailable(str(cause), doubt.since is not None) from cause

    def charge(self, path: str, id: str | None, on_outage: OnOutage | None, amounts: Amounts) -> Flow[Grant]:
        admits = self.policy(on_outage) == "admit"
        end = End(text("path", path), secrets.token_urlsafe(12) if id is None else id, checked(amounts), Doubt())
        words = ("TH.CHARGE", path, "ID", end.id, *amount_words(end.amounts), "LEFT")
        try:
            if not admits:
                yield from self._await_debts(path)
            return grant_of((yield from self.ask(*words, doubt=end.doubt, needs_receipt=True)))
        except Unavailable:
            if not admits:
                raise
        self._keep(end)  # an end is charged beyond any limit, and finds the same receipt
        return Grant()

    def begin(self, call: BaseCall) -> Flow[None]:
        if call._state != "new":
            raise TallyhouseError("a call can be entered only once")
        call._state, doubt = "over", Doubt()
        try:
            yield from self._hold(call, call._held, doubt)
        except BaseException:
            if doubt.since is not None:  # this releases a hold that nobody knows of, and shuts a late try out
                self._keep(End(call.path, call.id, {}, Doubt()))
            raise
        self._leave_parents_work()
        with self._lock:
            call._state = "open"
            self._open.add(call)
            starts, self._is_renewing = not self._is_renewing, True
        if starts:
            self._spawn(self._renew())

    def extend(self, call: BaseCall, amounts: Amounts) -> Flow[None]:
        call._require_open()
        raised = {meter: max(n, call._held.get(meter, 0)) for meter, n in checked(amounts).items()}
        yield from self._hold(call, call._held | raised, Doubt())

    def _hold(self, call: BaseCall, amounts: dict[str, int], doubt: Doubt) -> Flow[None]:
        if call._on_outage != "admit":
            yield from self._await_debts(call.path)
        sent_at = monotonic()
        try:
            call.grant = grant_of((yield from self.ask(*call._begin_words(amounts), doubt=doubt)))
            call._held_at = sent_at
        except Unavailable:
            if call._on_outage != "admit":
                raise
        call._held = amounts | {meter: n for meter, n in call._held.items() if n > amounts.get(meter, 0)}

    def _renew(self) -> Flow[None]:
        """It names the amounts each time, so that a call which has lapsed in an outage is held again."""
        try:
            while True:
                yield self.lease / 6
                with self._lock:
                    if not self._open:
                        self._is_renewing = False
                        return
                    due = [call for call in self._open if monotonic() - call._held_at > self.lease / 3]
                for call in due:
                    yield from self._renew_one(call)
        except GeneratorExit:
            self._is_renewing = False
            raise

    def _renew_one(self, call: BaseCall) -> Flow[None]:
        sent_at = monotonic()
        try:
            if call._state == "open":
                grant_of((yield from self._try(call._begin_words(call._held), Doubt())))
                call._held_at = sent_at
        except (Miss, TallyhouseError) as error:  # its end is charged all the same
            log.debug("a call of %s was not renewed: %s", call.path, error)

    def _finish(self, call: BaseCall) -> End | None:
        with self._lock:
            if call._state != "open":
                return None
            call._state = "over"
            self._open.discard(call)
        return End(call.path, call.id, call._held | call._used, Doubt(), call._held_at + self.lease)

    def end_later(self, call: BaseCall) -> None:
        if end := self._finish(call):
            self._keep(end)

    def end(self, call: BaseCall) -> Flow[None]:
        """Makes one try, and leaves the rest to the background. Without a hold, that must not be put in doubt."""
        end, is_done = self._finish(call), False
        if end is None:
            return
        try:
            is_done = monotonic() < end.open_until and (yield from self._send_end(end))
        finally:
            if not is_done:
                self._keep(end)

    def _send_end(self, end: End) -> Flow[bool]:
        """Returns False if it is to be sent again."""
        if_open = () if monotonic() < self._last_repeat(end.doubt) else ("IFOPEN",)
        words = ("TH.END", end.path, end.id, *if_open, *amount_words(end.amounts))
        try:
            reply = yield from self._try(words, end.doubt, needs_receipt=not if_open)
        except Miss:
            return False
        except Rejected as error:
            if error.code in ("OOM", "NOAUTH"):  # it can wait for room, or for its secret to be put right
                return False
            self._lose(end, error)
            return True
        if if_open and reply == 0 and monotonic() > end.open_until:
            self._lose(end, "an earlier try may have charged it, and its call is no longer open")
        return True

    def _keep(self, end: End) -> None:
        self._leave_parents_work()
        with self._lock:
            # In an outage each refused call may leave an end that charges nothing.
            room = MAX_WAITING if end.charges else MAX_WAITING // 10
            is_kept = not self._is_closed and len(self._waiting) < room
            starts = is_kept and not self._is_sending
            if is_kept:
                self._waiting.append(end)
                self._debts.count(end, 1)
                self._is_sending = True
        if not is_kept:
            self._lose(end, "the client is closed" if self._is_closed else "too many ends wait")
        elif starts:
            self._spawn(self._send_waiting())

    def _send_waiting(self) -> Flow[None]:
        pause = FIRST_PAUSE
        try:
            while True:
                pause = FIRST_PAUSE if (yield from self._send_round()) else min(2 * pause, LONGEST_PAUSE)
                with self._lock:
                    if not self._waiting:
                        self._is_sending = False
                        return
                yield pause
        except GeneratorExit:
            self._is_sending = False
            if not self._is_closed:  # the event loop is ending
                self._abandon()
            raise

    def _send_round(self, deadline: float = NEVER) -> Flow[bool]:
        """Looks first whether each customer's group answers, so that an end stays one that surely has not run."""
        answers: dict[str, bool] = {}
        has_sent = False
        for _ in range(len(self._waiting)):
            if monotonic() > deadline:
                break
            end = self._waiting[0]  # which stays there, so that it is counted and can be abandoned
            customer = customer_of(end.path)
            if customer not in answers:
                answers[customer] = yield from self._answers(end.path)
            answers[customer] = answers[customer] and (yield from self._send_end(end))
            with self._lock:
                if answers[customer]:
                    self._debts.count(self._waiting.popleft(), -1)
                    has_sent = True
                else:
                    self._waiting.rotate(-1)
        return has_sent

    def _answers(self, path: str) -> Flow[bool]:
        try:
            yield from self._try(("TH.ACCOUNT", "GET", path), Doubt())
        except Miss:
            return False
        except Rejected as error:
            return error.code != "NOAUTH"
        return True

    def _lose(self, end: End, cause: object) -> None:
        if lost := end.give_up(cause):
            try:
                self.on_lost(lost)
            except Exception:
                log.exception("on_lost failed for %s", lost)

    def shut(self) -> None:
        """Ends the open calls, and starts no more work. The client must then stop its flows, and drain."""
        self._leave_parents_work()
        with self._lock:
            self._is_closed, calls = True, list(self._open)
        for call in calls:
            if end := self._finish(call):
                with self._lock:
                    self._waiting.append(end)

    def drain(self, timeout: float) -> Flow[None]:
        deadline = monotonic() + timeout
        try:
            while self._waiting and monotonic() < deadline:
                if not (yield from self._send_round(deadline)):
                    yield max(0.0, min(LONGEST_PAUSE, deadline - monotonic()))
        finally:
            self._abandon()

    def _abandon(self) -> None:
        with self._lock:
            left, self._waiting, self._debts = self._waiting, deque(), Debts()
        for end in left:
            self._lose(end, "the client stopped before the store took it")

    def grant(self, customer: str, id: str, n: int, expires_ms: int | None) -> Flow[None]:
        expires = () if expires_ms is None else ("EXPIRES", whole("expires_ms", expires_ms))
        yield from self.ask("TH.GRANT", customer, id, whole("n", n), *expires)

    def refund(self, customer: str, id: str, n: int) -> Flow[None]:
        yield from self.ask("TH.REFUND", customer, id, whole("n", n))

    def set_options(self, command: str, name: str, options: Options | None) -> Flow[None]:
        yield from self.ask(command, "SET", name, *option_words(options or {}))

    def account(self, path: str) -> Flow[Account | None]:
        return self.ask("TH.ACCOUNT", "GET", path)

    def tier(self, name: str) -> Flow[dict[str, str] | None]:
        return self.ask("TH.TIER", "GET", name)

    def tiers(self) -> Flow[list[str]]:
        return self.ask("TH.TIER", "LIST")

    def page(
        self, prefix: str, cursor: str, customers: bool, spent: int | None, below: int | None
    ) -> Flow[tuple[str | None, list[str]]]:
        """Returns no cursor with the last page."""
        words: Words = () if spent is None else ("SPENT", whole("spent", spent))
        words += () if below is None else ("BELOW", whole("below", below))
        words = words or (("CUSTOMERS",) if customers else ())
        following, paths = yield from self.ask("TH.ACCOUNT", "LIST", prefix, cursor, *words)
        return None if str(following) == "0" else str(following), paths
