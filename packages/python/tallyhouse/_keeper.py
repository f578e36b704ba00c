"""One process's open calls and waiting ends, and the thread that looks after them."""

import gc
import os
import queue
import random
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from time import monotonic
from typing import Any

from . import _exit
from ._call import BaseCall, new_id
from ._connections import Pool
from ._ends import End, Ends, tell
from ._settings import Config, log
from ._tries import FIRST_PAUSE, LONGEST_PAUSE, NEVER, Again, Kind, Miss, Store, Tries
from ._values import Lost, Rejected, amount_words

BATCH = 500

Post = Callable[[Callable[[], None]], bool]
"""Has a function called in the application's event loop, or returns False if none runs."""


class Keeper:
    """It has its own thread and connections, so that neither a busy event loop nor a full pool lets a hold lapse."""

    def __init__(self, config: Config, store: Store, pools: list[Pool], post: Post) -> None:
        self.pid = os.getpid()
        # The collector can end a dropped call at any moment, also in a thread that has this lock.
        self.lock = threading.RLock()
        self.ends = Ends(self.lock, self._lose)
        self.is_closed = False
        self._config = config
        self._store = store
        self._pools = pools
        self._post = post
        self._calls: set[BaseCall] = set()
        self._expected = 0
        self._untold: deque[Lost] = deque()
        self._bell: queue.SimpleQueue[None] = queue.SimpleQueue()  # looked up now, since gevent replaces it after a fork
        self._is_running = False
        self._lacks_thread = False
        self._tick = min(config.lease / 6, LONGEST_PAUSE)
        self._pause = FIRST_PAUSE
        self._send_at = -NEVER
        self._tend_at = -NEVER
        self._collect_at = -NEVER
        _exit.watch(self)

    @contextmanager
    def expecting(self) -> Iterator[None]:
        """Surrounds a command that may leave a call or an end, so that closing waits for it."""
        with self.lock:
            self._expected += 1
        try:
            yield
        finally:
            with self.lock:
                self._expected -= 1

    def open(self, call: BaseCall) -> bool:
        """Returns False if the client has been closed meanwhile."""
        with self.lock:
            if self.is_closed:
                return False
            call._keeper = self
            call._state = "open"
            call._heard_at = monotonic()
            self._calls.add(call)
        self.run()
        return True

    def held(self, call: BaseCall, sent_at: float) -> None:
        call._held_at = max(call._held_at, sent_at)
        call._renew_at = call._held_at + self._config.lease / 3

    def report(self, call: BaseCall, amounts: dict[str, int]) -> None:
        with self.lock:
            call._used = call._used | amounts
            more = {meter: n - call._charged.get(meter, 0) for meter, n in amounts.items()}
            is_late = call._state == "over"
            excess = {meter: n for meter, n in more.items() if is_late and n > 0}
            call._charged = call._charged | {meter: amounts[meter] for meter in excess}
        if excess:
            self.keep(self.ends.add(End(self._store, call.path, new_id(), excess)))
        if is_late and any(n < 0 for n in more.values()):
            log.warning("a call of %r reported %s after it had been charged %s", call.path, amounts, call._charged)
        self.run()

    def finish(self, call: BaseCall) -> End | None:
        """The caller must try the end, or keep it. It gets none if the call has ended already."""
        with self.lock:
            if call._state != "open":
                return None
            call._state = "over"
            call._charged = call._held | call._used
            end = self.ends.add(End(self._store, call.path, call.id, call._charged, call._held_at + self._config.lease))
            self._calls.discard(call)
            return end

    def end_later(self, call: BaseCall) -> None:
        end = self.finish(call)
        if end is not None:
            self.keep(end)

    def keep(self, end: End) -> None:
        self.ends.let_wait(end)
        self.run()
        if self._bell.empty():
            self._bell.put(None)

    def run(self) -> bool:
        """Starts the thread if there is work. Returns False if it cannot, and each later use of the client tries again."""
        with self.lock:
            if self._is_running or not self._has_work():
                return True
            self._is_running = True
            self._tend_at = monotonic() + self._tick  # so that short calls do not each start a thread
            try:
                threading.Thread(target=self._work, name="tallyhouse", daemon=True).start()
            except RuntimeError as error:
                self._is_running = False
                if not self._lacks_thread and not self.is_closed:
                    log.error("no hold is renewed, and no waiting end is sent, until a thread can start: %s", error)
            self._lacks_thread = not self._is_running
            return self._is_running

    def _has_work(self) -> bool:
        return bool(self._calls or self.ends.waiting or self._untold)

    def _work(self) -> None:
        while True:
            wake_at = min(self._tend_at, self._send_at if self.ends.waiting else NEVER)
            with suppress(queue.Empty):
                self._bell.get(timeout=max(0.0, wake_at - monotonic()))
            with self.lock:
                if not self._has_work():
                    self._is_running = False
                    return
            try:
                self.do_what_is_due()
            except Exception:
                log.exception("the client's background work failed, and goes on")
                time.sleep(LONGEST_PAUSE)

    def do_what_is_due(self) -> None:
        self._tend_calls()
        if self.ends.waiting and monotonic() >= self._send_at:
            has_sent = self._send_round()
            self._pause = FIRST_PAUSE if has_sent else min(2 * self._pause, LONGEST_PAUSE)
            self._send_at = monotonic() + self._pause
        if self._untold:
            self._have_told()

    def _tend_calls(self) -> None:
        now = monotonic()
        if now < self._tend_at:
            return
        self._tend_at = now + self._tick
        due = []
        has_silent = False
        for call in list(self._calls):
            silence = now - call._heard_at
            has_silent |= silence > self._config.lease
            if now > call._grace_until or call._grace_until != NEVER and call.has_reported:
                self.end_later(call)
            elif now > call._renew_at and silence < self._config.idle:
                due.append(call)
        for batch in _batches(sorted(due, key=lambda call: call._renew_at)):
            if not self._renew([call for call in batch if call._state == "open"]):
                break
        if has_silent:
            self._collect_dropped_calls()

    def _renew(self, calls: list[BaseCall]) -> bool:
        """It names the amounts, so that a call which has lapsed is held again. Returns whether the edge answers."""
        sent_at = monotonic()
        outcomes = self._exchange([self._renewal(call) for call in calls])
        for call, outcome in zip(calls, outcomes, strict=True):
            if isinstance(outcome, list) and outcome[0]:
                self.held(call, sent_at)
            elif not isinstance(outcome, Miss):  # its end is charged all the same
                call._renew_at = sent_at + self._config.lease / 6
        return _has_answer(outcomes)

    def _renewal(self, call: BaseCall) -> Tries:
        words = ("TH.BEGIN", call.path, call.id, *amount_words(call._held))
        # A call that was admitted in an outage has yet to count its request.
        again = words if call._held_at == -NEVER else (*words[:3], "AGAIN", *words[3:])
        return Tries(self._store, Kind.BEGIN, words, newer_words=again)

    def _collect_dropped_calls(self) -> None:
        """A call in a generator that a server has dropped ends only when the collector runs, and in a quiet process it never does."""
        began = monotonic()
        if began > self._collect_at and gc.isenabled():
            gc.collect()
            self._collect_at = began + max(self._config.lease, 100 * (monotonic() - began))

    def _send_round(self) -> bool:
        """Looks first whether each customer's group answers, so that an end stays one that surely has not run."""
        has_sent = False
        customers = self.ends.by_customer()
        random.shuffle(customers)
        for some in _batches(customers):
            looks = self._exchange([Tries(self._store, Kind.READ, ("TH.END", ends[0].path, new_id(), "IFOPEN")) for ends in some])
            if not _has_answer(looks):
                break
            ready = [end for ends, look in zip(some, looks, strict=True) if _is_ready(look) for end in ends]
            for batch in _batches(sorted(ready, key=lambda end: end.open_until, reverse=True)):
                outcomes = self._exchange([end.tries for end in batch])
                for end, outcome in zip(batch, outcomes, strict=True):
                    has_sent |= self.ends.settle(end, outcome)
                if not _has_answer(outcomes) or not self.ends.waiting:
                    return has_sent
                self._tend_calls()
            self._tend_calls()
        return has_sent

    def _exchange(self, batch: list[Tries]) -> list[Any]:
        """A second pass is for the tries that have only learnt the time, or that the store has no windows."""
        edge = self._store.edge
        outcomes: dict[Tries, Any] = {}
        for _ in range(2):
            due = [tries for tries in batch if tries not in outcomes or isinstance(outcomes[tries], Again)]
            replies = self._pools[edge].exchange(due, self._config.try_timeout) if due else []
            for tries, reply in zip(due, replies, strict=True):
                outcomes[tries] = tries.judge(reply)
        if any(type(outcome) is Miss for outcome in outcomes.values()):
            self._store.pass_over(edge)
        return [outcomes[tries] for tries in batch]

    def _lose(self, lost: Lost) -> None:
        self._untold.append(lost)
        self._have_told()
        self.run()

    def _have_told(self) -> None:
        is_posted = self._post(self._tell)
        if not is_posted:
            self._tell()

    def _tell(self) -> None:
        while True:
            try:
                lost = self._untold.popleft()
            except IndexError:
                return
            tell(self._config.on_lost, lost)

    def shut(self) -> None:
        """The first step of closing. It ends the open calls, and opens no more."""
        with self.lock:
            self.is_closed = True
        self._send_at = -NEVER
        for call in list(self._calls):
            if call._is_unserved and not call.has_reported:
                call.waive()
            self.end_later(call)

    def is_drained(self) -> bool:
        """The second step is to ask this again and again. With no thread, it does the work itself."""
        has_thread = self.run()
        if not has_thread:
            self.do_what_is_due()
        return self._expected == 0 and len(self.ends) == 0

    def stop(self) -> None:
        """The last step gives up what is left."""
        self.ends.abandon()
        self._tell()
        self._bell.put(None)
        for pool in self._pools:
            pool.disconnect()


def _batches(items: Sequence[Any]) -> Iterator[Sequence[Any]]:
    return (items[start : start + BATCH] for start in range(0, len(items), BATCH))


def _has_answer(outcomes: list[Any]) -> bool:
    return not outcomes or any(type(outcome) is not Miss or outcome.code for outcome in outcomes)


def _is_ready(look: Any) -> bool:
    return not isinstance(look, Miss) and not (isinstance(look, Rejected) and look.code == "NOAUTH")
