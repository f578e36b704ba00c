"""Usage that the store has yet to take. docs/internals/packages.md has the rules."""

import threading
from collections.abc import Callable
from time import monotonic
from typing import Any, cast

from ._settings import log
from ._tries import NEVER, Doubt, Kind, Miss, Store, Tries
from ._values import Amounts, Lost, Rejected, amount_words

MAX_WAITING = 100_000
# A customer may have this many ends waiting although others have filled the room.
OWN_ROOM = 100


def customer_of(path: str) -> str:
    return path.partition("/")[0]


class End:
    def __init__(
        self, store: Store, path: str, id: str, amounts: dict[str, int], open_until: float = -NEVER, doubt: Doubt | None = None
    ) -> None:
        self.path = path
        self.id = id
        self.amounts = amounts
        self.charges = any(amounts.values())
        # Until then its call is open, unless a try has ended it.
        self.open_until = open_until
        self.made_at = monotonic()
        self.tries = Tries(store, Kind.END, ("TH.END", path, id, *amount_words(amounts)), doubt)


class Ends:
    """An end is here from the moment when it is made, until the store has taken it or on_lost has been told."""

    def __init__(self, lock: threading.RLock, on_lost: Callable[[Lost], None]) -> None:
        self._lock = lock
        self._on_lost = on_lost
        self._all: set[End] = set()
        # By customer. The others are with their callers, for a first try.
        self._waiting: dict[str, dict[End, None]] = {}
        self._has_stopped = False
        self.waiting = 0

    def __len__(self) -> int:
        return len(self._all)

    def add(self, end: End) -> End:
        with self._lock:
            self._all.add(end)
        return end

    def let_wait(self, end: End) -> None:
        with self._lock:
            if end not in self._all:
                return
            if not self._has_stopped and self._has_room(end):
                self._waiting.setdefault(customer_of(end.path), {})[end] = None
                self.waiting += 1
                return
        self._lose(end, "the client is closed" if self._has_stopped else "too many ends wait")

    def _has_room(self, end: End) -> bool:
        if end.open_until != -NEVER:  # the store has granted each of these, so an outage adds no more
            return True
        if not end.charges:  # in an outage each refused call may leave one
            return self.waiting < MAX_WAITING // 10
        has_few = len(self._waiting.get(customer_of(end.path), ())) < OWN_ROOM
        return self.waiting < (2 * MAX_WAITING if has_few else MAX_WAITING)

    def by_customer(self) -> list[list[End]]:
        with self._lock:
            return [list(ends) for ends in list(self._waiting.values()) if ends]

    def has_unheld(self, path: str, made_by: float) -> bool:
        """Whether the store may grant money again which this customer has spent."""
        now = monotonic()
        ends = list(self._waiting.get(customer_of(path), ()))
        return any(end.charges and end.open_until < now and end.made_at <= made_by for end in ends)

    def settle(self, end: End, outcome: Any) -> bool:
        """Returns False if it is to be sent again. It can wait for room, or for its secret to be put right."""
        if isinstance(outcome, Miss) or isinstance(outcome, Rejected) and outcome.code in ("OOM", "NOAUTH"):
            return False
        if isinstance(outcome, Rejected):
            self._lose(end, str(outcome))
        elif end.tries.is_if_open and outcome == 0 and monotonic() > end.open_until:
            self._lose(end, "an earlier try may have charged it, and its call is no longer open")
        else:
            self._remove(end)
        return True

    def abandon(self) -> None:
        with self._lock:
            self._has_stopped = True
            left = sorted(self._all, key=lambda end: end.made_at)
        for end in left:
            self._lose(end, "the client stopped before the store took it")

    def _remove(self, end: End) -> bool:
        """Returns whether it was here."""
        customer = customer_of(end.path)
        with self._lock:
            if end not in self._all:
                return False
            self._all.remove(end)
            ends = self._waiting.get(customer, {})
            if end in ends:
                del ends[end]
                self.waiting -= 1
                if not ends:
                    del self._waiting[customer]
            return True

    def _lose(self, end: End, cause: str) -> None:
        was_here = self._remove(end)
        if was_here and end.charges:  # otherwise the hold lapses by itself
            may_have_run = end.tries.may_have_run or end.tries.doubt.repeated_at != NEVER
            self._on_lost(Lost(end.path, end.id, cast(Amounts, end.amounts), may_have_run, cause))


def tell(on_lost: Callable[[Lost], None], lost: Lost) -> None:
    try:
        on_lost(lost)
    except Exception:
        log.exception("on_lost failed for %s", lost)
