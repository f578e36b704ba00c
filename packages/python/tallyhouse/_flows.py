"""Everything that both clients decide while a caller waits, with no I/O.

A flow is a generator that yields what it wants done: a Send, or the seconds of a pause. A client answers a Send
with the reply, a Rejected or a Miss. It closes a flow whose caller has been cancelled.
"""

import os
import random
import threading
from collections.abc import Generator
from time import monotonic
from typing import Any, NamedTuple, TypeVar

from ._call import BaseCall, new_id
from ._connections import Pool
from ._ends import End
from ._keeper import Keeper, Post
from ._settings import Config, OnOutage, log
from ._tries import FIRST_PAUSE, LONGEST_PAUSE, NEVER, Again, Kind, Miss, Store, Tries
from ._values import (
    Account,
    Amounts,
    Grant,
    Options,
    Rejected,
    TallyhouseError,
    Unavailable,
    Words,
    amount_words,
    checked,
    grant_of,
    option_words,
    require_request,
    sendable,
    whole,
)

# While requests are admitted unchecked, the log says so this often.
WARN_EVERY = 60.0


class Send(NamedTuple):
    edge: int
    tries: Tries
    seconds: float


class Overslept(Miss):
    """The try timed out, and the event loop was too busy to notice for some seconds more. Its reply may have come."""

    def __init__(self, seconds: float) -> None:
        super().__init__("no reply in time")
        self.seconds = seconds


T = TypeVar("T")
Flow = Generator[Send | float, Any, T]


class Core:
    """It is safe for threads. The pools are for the background."""

    def __init__(self, config: Config, pools: list[Pool], post: Post) -> None:
        self.config = config
        self._store = Store(len(config.urls), config.keep)
        self._pools = pools
        self._post = post
        self._keeper = Keeper(config, self._store, pools, post)
        self._fork_locks: dict[int, threading.Lock] = {}
        self._warned_at = -NEVER
        self._admitted = 0

    @property
    def keeper(self) -> Keeper:
        """A forked child leaves its parent's calls and ends alone."""
        pid = os.getpid()
        if self._keeper.pid != pid:
            with self._fork_locks.setdefault(pid, threading.Lock()):
                if self._keeper.pid != pid:
                    keeper = Keeper(self.config, self._store, self._pools, self._post)
                    keeper.is_closed = self._keeper.is_closed
                    self._keeper = keeper
        return self._keeper

    def _try(self, tries: Tries, seconds: float) -> Flow[Any]:
        edge = self._store.edge
        outcome: Any = Miss("its caller has gone")
        try:
            outcome = yield Send(edge, tries, seconds)
        finally:
            outcome = tries.judge(outcome)
        if isinstance(outcome, Miss) and not isinstance(outcome, Again):
            self._store.pass_over(edge)
        return outcome

    def _ask(self, tries: Tries, deadline: float) -> Flow[Any]:
        """Tries until the outcome is sure, or raises Unavailable."""
        backoff = FIRST_PAUSE
        edges_down = 0
        is_first = True
        while True:
            outcome = yield from self._try(tries, max(0.001, min(self.config.try_timeout, deadline - monotonic())))
            if isinstance(outcome, Rejected):
                raise outcome
            if not isinstance(outcome, Miss):
                return outcome
            if isinstance(outcome, Overslept):  # time in which this process stood still is not the store's
                deadline += outcome.seconds
            edges_down += outcome.code == "CLUSTERDOWN"  # that edge has waited already
            pause = tries.pause()
            if not (is_first and isinstance(outcome, Again)):
                pause = max(pause, random.uniform(backoff / 2, backoff))
                backoff = min(2 * backoff, LONGEST_PAUSE)
            is_first = False
            has_time = monotonic() + pause + FIRST_PAUSE < deadline
            if edges_down >= len(self.config.urls) or not has_time or not tries.can_repeat():
                # A change that we give up must not run after the caller's next one.
                yield max(0.0, min(tries.pause(), deadline - monotonic()))
                raise Unavailable(str(outcome), tries.may_have_run)
            yield pause

    def _require_open(self) -> None:
        if self.keeper.is_closed:
            raise TallyhouseError("the client is closed")

    def _command(self, kind: Kind, *words: str | int) -> Flow[Any]:
        self._require_open()
        tries = Tries(self._store, kind, sendable(words))
        return (yield from self._ask(tries, monotonic() + self.config.timeout))

    def _request(self, path: str, tries: Tries, admits: bool) -> Flow[Grant | None]:
        """Sends a charge or a begin. It returns None if that is admitted in an outage."""
        began = monotonic()
        deadline = began + self.config.timeout
        self._require_open()
        self.keeper.run()
        while not admits and self.keeper.ends.has_unheld(path, began):
            if monotonic() + 5 * FIRST_PAUSE > deadline:
                raise Unavailable("the store has yet to take this customer's earlier usage")
            yield 5 * FIRST_PAUSE
        try:
            reply = yield from self._ask(tries, deadline)
        except Unavailable as error:
            if not admits or tries.unsure is not None:  # a store that says no is in no outage
                raise
            self._warn_of_admitting(error)
            return None
        if self._admitted:
            log.warning("the store answers again; %d requests were admitted unchecked", self._admitted)
            self._admitted = 0
        return grant_of(reply)

    def _warn_of_admitting(self, cause: Unavailable) -> None:
        self._admitted += 1
        if monotonic() > self._warned_at + WARN_EVERY:
            self._warned_at = monotonic()
            log.warning("requests are admitted unchecked, %d so far, since the store gives no answer: %s", self._admitted, cause)

    def charge(self, path: str, id: str | None, on_outage: OnOutage | None, amounts: Amounts) -> Flow[Grant]:
        admits = self.config.policy(on_outage) == "admit"
        began = monotonic()
        exact = checked(amounts)
        sent_id = new_id() if id is None else id
        require_request(path, sent_id)
        tries = Tries(self._store, Kind.CHARGE, ("TH.CHARGE", path, "ID", sent_id, *amount_words(exact), "LEFT"))
        keeper = self.keeper
        with keeper.expecting():
            try:
                grant = yield from self._request(path, tries, admits)
            except Unavailable as error:
                error.id = sent_id
                raise
            if grant is not None:
                return grant
            if id is not None:
                tries.doubt.repeated_at = began
            # An end is charged beyond any limit, and finds the same receipt.
            keeper.keep(keeper.ends.add(End(self._store, path, sent_id, exact, doubt=tries.doubt)))
        return Grant()

    def begin(self, call: BaseCall) -> Flow[None]:
        if call._state != "new":
            raise TallyhouseError("a call can be entered only once")
        call._state = "beginning"
        require_request(call.path, call.id)
        tries = self._begin_tries(call, call._held)
        keeper = self.keeper
        with keeper.expecting():
            try:
                yield from self._hold(call, call._held, tries)
                is_open = keeper.open(call)
                if not is_open:
                    raise TallyhouseError("the client is closed")
            except BaseException:
                if call._keeper is None and (tries.may_have_run or call._held_at != -NEVER):
                    # This releases a hold that nobody knows of, and shuts a late try out.
                    keeper.keep(keeper.ends.add(End(self._store, call.path, call.id, {})))
                raise

    def extend(self, call: BaseCall, amounts: Amounts) -> Flow[None]:
        call._own_keeper()
        if call._state != "open":
            raise TallyhouseError("the call is over; use it inside its with block")
        raised = call._held | {meter: max(n, call._held.get(meter, 0)) for meter, n in checked(amounts).items()}
        yield from self._hold(call, raised, self._begin_tries(call, raised))

    def _begin_tries(self, call: BaseCall, amounts: dict[str, int]) -> Tries:
        return Tries(self._store, Kind.BEGIN, ("TH.BEGIN", call.path, call.id, *amount_words(amounts), "LEFT"))

    def _hold(self, call: BaseCall, amounts: dict[str, int], tries: Tries) -> Flow[None]:
        sent_at = monotonic()
        try:
            grant = yield from self._request(call.path, tries, call._on_outage == "admit")
        except Unavailable:
            # A late try could only hold, and the call's end releases that. So the refusal stands.
            if isinstance(tries.unsure, Rejected):
                raise tries.unsure from None
            if not isinstance(tries.unsure, list):
                raise
            grant = grant_of(tries.unsure)
        if grant is not None:
            call.grant = grant
            self.keeper.held(call, sent_at)
        call._held = amounts | {meter: n for meter, n in call._held.items() if n > amounts.get(meter, 0)}

    def end_later(self, call: BaseCall) -> None:
        if call._is_ours:
            self.keeper.end_later(call)

    def end(self, call: BaseCall) -> Flow[None]:
        """Makes one try, and leaves the rest to the background. Without a hold, that must not be put in doubt."""
        keeper = self.keeper
        end = keeper.finish(call) if call._is_ours and call._grace_until == NEVER else None
        if end is None:
            return
        is_settled = False
        deadline = monotonic() + self.config.try_timeout
        try:
            if monotonic() < end.open_until:
                outcome = yield from self._try(end.tries, self.config.try_timeout)
                if isinstance(outcome, Again) and monotonic() < deadline:
                    outcome = yield from self._try(end.tries, max(0.001, deadline - monotonic()))
                is_settled = keeper.ends.settle(end, outcome)
        finally:
            if not is_settled:
                keeper.keep(end)

    def close(self, timeout: float) -> Flow[None]:
        keeper = self.keeper
        deadline = monotonic() + timeout
        try:
            keeper.shut()
            while monotonic() < deadline and not keeper.is_drained():
                yield FIRST_PAUSE
        finally:
            keeper.stop()

    def grant(self, customer: str, id: str, n: int, expires_ms: int | None) -> Flow[None]:
        expires = () if expires_ms is None else ("EXPIRES", whole("expires_ms", expires_ms))
        yield from self._command(Kind.PAYMENT, "TH.GRANT", customer, id, whole("n", n), *expires)

    def refund(self, customer: str, id: str, n: int) -> Flow[None]:
        yield from self._command(Kind.PAYMENT, "TH.REFUND", customer, id, whole("n", n))

    def set_options(self, command: str, name: str, options: Options | None) -> Flow[None]:
        yield from self._command(Kind.CHANGE, command, "SET", name, *option_words(options or {}))

    def delete_account(self, path: str) -> Flow[None]:
        yield from self._command(Kind.CHANGE, "TH.ACCOUNT", "DEL", path)

    def account(self, path: str) -> Flow[Account | None]:
        return self._command(Kind.READ, "TH.ACCOUNT", "GET", path)

    def tier(self, name: str) -> Flow[dict[str, str] | None]:
        return self._command(Kind.READ, "TH.TIER", "GET", name)

    def tiers(self) -> Flow[list[str]]:
        return self._command(Kind.READ, "TH.TIER", "LIST")

    def page(
        self, prefix: str, cursor: str, customers: bool, spent: int | None, below: int | None
    ) -> Flow[tuple[str | None, list[str]]]:
        """Returns no cursor with the last page."""
        words: Words = () if spent is None else ("SPENT", whole("spent", spent))
        words += () if below is None else ("BELOW", whole("below", below))
        words = words or (("CUSTOMERS",) if customers else ())
        following, paths = yield from self._command(Kind.READ, "TH.ACCOUNT", "LIST", prefix, cursor, *words)
        return None if str(following) == "0" else str(following), paths
