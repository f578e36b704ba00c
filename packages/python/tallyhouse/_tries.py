"""When a command may be sent again, and what its answers prove. docs/internals/packages.md has the rules."""

import random
import re
from enum import Enum, auto
from time import monotonic
from typing import Any, NamedTuple

from redis import exceptions

from ._values import Rejected, Words

NEVER = float("inf")
FIRST_PAUSE = 0.01
LONGEST_PAUSE = 0.5
# A try with no window can run this many seconds after it was sent: 22 in a partition, and 5 inside the store.
LATEST_TRY = 27.0
# A window starts this early, so that a small error in our idea of the store's time fails nothing.
SLACK_MS = 2000
# No window but an end's is open for longer, since a retry may have to wait it out.
WIDEST_MS = 5000
EARLY_PAUSE = 0.05
# A store that has no windows is asked again after this many seconds.
ASK_FOR_WINDOWS_AGAIN = 10.0

_OUT_OF_WINDOW = re.compile(r"ERR (late|early): the time is (\d+)")
_MAY_LACK_WINDOWS = re.compile(r'WITHIN|"LEFT"|"AGAIN"|malformed bytes|the syntax is')


class Miss(Exception):
    """One try without an outcome. A code says that the store has answered, and that this try will never run."""

    def __init__(self, message: str, code: str = "") -> None:
        super().__init__(message)
        self.code = code


class Again(Miss):
    """The edge is sound, and the command needs another try for the sake of its window."""


def failure_of(error: Exception) -> Miss | Rejected:
    """Takes an error of redis-py or of a socket."""
    message = str(error) or repr(error)
    if isinstance(error, exceptions.AuthenticationError):
        return Rejected("NOAUTH", message)
    code = (getattr(error, "status_code", None) or message.partition(" ")[0]).rstrip(":")
    if code in ("TRYAGAIN", "LOADING", "CLUSTERDOWN") or message.startswith("max number of clients"):
        return Miss(message, code)
    if isinstance(error, exceptions.ResponseError) and code != "UNKNOWN":
        return Rejected(code, message.removeprefix(code + " "))
    return Miss(message)


class Store:
    """What a client has learnt: which edge to ask, whether windows work, and the time."""

    def __init__(self, edges: int, keep: float) -> None:
        self._edges = edges
        self.edge = random.randrange(edges)
        self.keep = keep
        self.lacks_windows_until = -NEVER
        # The store's time, less our monotonic clock.
        self.offset_ms: float | None = None

    def pass_over(self, edge: int) -> None:
        self.edge = (edge + 1) % self._edges


class Kind(Enum):
    """What keeps a repeat from doing harm."""

    READ = auto()  # it changes nothing
    BEGIN = auto()  # the open call, and then the receipt of its end
    PAYMENT = auto()  # an id that lasts for weeks
    CHARGE = auto()  # a receipt, for keep
    END = auto()  # a receipt, and after that IFOPEN
    CHANGE = auto()  # nothing, so the windows of its tries must not overlap


class Window(NamedTuple):
    """A try runs only within these times of the store."""

    from_ms: float
    before_ms: float


ALWAYS = Window(-NEVER, NEVER)
# It never runs, and is answered with the time.
PROBE = Window(0, 1)


class Doubt:
    """The tries of one command that may have run, or may yet."""

    def __init__(self) -> None:
        self.since = NEVER
        self.span = Window(NEVER, -NEVER)
        # When the caller gave its own id, which it may have used just before.
        self.repeated_at = NEVER

    @property
    def exists(self) -> bool:
        return self.since != NEVER

    def add(self, sent_at: float, window: Window) -> None:
        self.since = min(self.since, sent_at)
        self.span = Window(min(self.span.from_ms, window.from_ms), max(self.span.before_ms, window.before_ms))


class Tries:
    """The tries of one command. A connection calls start as it sends one, and its outcome goes to judge."""

    def __init__(self, store: Store, kind: Kind, words: Words, doubt: Doubt | None = None, newer_words: Words | None = None) -> None:
        """newer_words take the place of words in a store that has windows."""
        self.doubt = doubt or Doubt()
        self.is_if_open = False
        # A refusal or an error that an earlier try may yet belie.
        self.unsure: object = None
        self._store = store
        self._kind = kind
        self._words = words
        self._newer_words = newer_words or words
        self._own_offset_ms: float | None = None
        self._is_bare = False
        self._not_before = -NEVER
        self._sent_at = -NEVER
        self._on_its_way: Window | None = None

    @property
    def may_have_run(self) -> bool:
        return self.doubt.exists or self._on_its_way not in (None, PROBE)

    @property
    def _offset_ms(self) -> float | None:
        """Each group has its own time, so a command trusts what its own tries were told."""
        return self._store.offset_ms if self._own_offset_ms is None else self._own_offset_ms

    @property
    def _has_windows(self) -> bool:
        return self._kind is not Kind.READ and not self._is_bare and monotonic() > self._store.lacks_windows_until

    @property
    def _must_follow(self) -> bool:
        """Whether the next window starts where those in doubt end. Any answer then shuts them out."""
        return self.doubt.exists and (self._kind is Kind.CHANGE or self.unsure is not None)

    def can_repeat(self) -> bool:
        is_bounded = self._has_windows and self.doubt.span != ALWAYS
        if self._must_follow and not is_bounded:
            return False
        if self._kind not in (Kind.CHARGE, Kind.END):
            return True
        now = monotonic()
        if not is_bounded and now > self.doubt.since + self._store.keep - LATEST_TRY:
            return False
        if self._offset_ms is None:
            return now < self.doubt.repeated_at + self._store.keep - SLACK_MS / 1000
        return 1000 * now + self._offset_ms < self._with_receipt(self._offset_ms).before_ms

    def pause(self) -> float:
        """The seconds until another try makes sense."""
        until = self._not_before
        if self._must_follow and self._offset_ms is not None and self.doubt.span != ALWAYS:
            until = max(until, (self.doubt.span.before_ms - self._offset_ms) / 1000)
        return max(0.0, until - monotonic())

    def start(self, seconds: float) -> Words:
        """Returns what to send now, for a try that is given up after these seconds."""
        self.is_if_open = not self.can_repeat()
        if self.is_if_open and self._kind is not Kind.END:
            raise Miss("an earlier try may have run, and no repeat is safe")
        self._sent_at = monotonic()
        window = ALWAYS if self.is_if_open or not self._has_windows else self._window(seconds)
        self._on_its_way = window
        if self.is_if_open:
            return (*self._words[:3], "IFOPEN", *self._words[3:])
        if window == ALWAYS:
            return self._words
        return (*self._newer_words, "WITHIN", int(window.from_ms), int(window.before_ms))

    def _window(self, seconds: float) -> Window:
        offset_ms = self._offset_ms
        if offset_ms is None:
            return PROBE
        now_ms = int(1000 * self._sent_at + offset_ms)
        from_ms = self.doubt.span.before_ms if self._must_follow else now_ms - SLACK_MS
        before_ms = max(now_ms, from_ms) + int(min(1000 * seconds, WIDEST_MS))
        if self._kind is Kind.END:  # it is never refused, so a slow store may take all the time that a receipt allows
            before_ms = from_ms + int(1000 * self._store.keep)
        if self._kind in (Kind.CHARGE, Kind.END):
            safe = self._with_receipt(offset_ms)
            from_ms = max(from_ms, safe.from_ms)
            before_ms = min(before_ms, safe.before_ms)
        return Window(from_ms, before_ms) if from_ms + 1 <= before_ms else PROBE

    def _with_receipt(self, offset_ms: float) -> Window:
        """Of a try within this and one in doubt, the second to run finds the receipt of the first."""
        keep_ms = int(1000 * self._store.keep)
        repeated_ms = 1000 * self.doubt.repeated_at + offset_ms - SLACK_MS
        if self.doubt.span == ALWAYS:  # can_repeat goes by our own clock
            return Window(-NEVER, repeated_ms + keep_ms)
        return Window(self.doubt.span.before_ms - keep_ms, min(self.doubt.span.from_ms, repeated_ms) + keep_ms)

    def judge(self, outcome: Any) -> Any:
        """Takes a reply, a Rejected or a Miss. It returns a Miss unless the outcome is that of the whole command."""
        window = self._on_its_way
        is_unanswered = isinstance(outcome, Miss) and not outcome.code
        if window is not None and window != PROBE and is_unanswered and self._kind is not Kind.READ:
            self.doubt.add(self._sent_at, window)
        self._on_its_way = None
        if isinstance(outcome, Miss):
            return outcome
        is_err = isinstance(outcome, Rejected) and outcome.code == "ERR"
        if is_err and window != ALWAYS and self._learn_from(str(outcome)):
            return Again(str(outcome))
        if self._is_bare and not isinstance(outcome, Rejected):
            self._store.lacks_windows_until = monotonic() + ASK_FOR_WINDOWS_AGAIN
        if self._is_sure(outcome, window):
            return outcome
        self.unsure = outcome
        answer = outcome if isinstance(outcome, Rejected) else f"refused by {outcome[1]}"
        return Again(f"an earlier try may have run, and a later one got: {answer}")

    def _learn_from(self, error: str) -> bool:
        """Returns whether the error may be about the window alone."""
        missed = _OUT_OF_WINDOW.fullmatch(error)
        if missed is None:
            self._is_bare = _MAY_LACK_WINDOWS.search(error) is not None
            return self._is_bare
        # The store read its clock at some moment between our try and its answer.
        least = int(missed[2]) - 1000 * monotonic()
        most = int(missed[2]) - 1000 * self._sent_at
        known = self._offset_ms
        self._own_offset_ms = least if known is None else min(max(known, least), most)
        self._store.offset_ms = self._own_offset_ms
        if missed[1] == "early":
            self._not_before = monotonic() + EARLY_PAUSE
        return True

    def _is_sure(self, outcome: Any, window: Window | None) -> bool:
        """A refusal or an error leaves no receipt, so it says nothing of a try that can still run."""
        if not self.doubt.exists or self._kind is Kind.END:
            return True
        if isinstance(outcome, Rejected):
            # Other codes are given before the command runs. And a change can fail because an earlier try has made it.
            if outcome.code != "ERR" or self._kind is Kind.CHANGE:
                return False
        elif self._kind not in (Kind.CHARGE, Kind.BEGIN) or outcome[0]:
            return True
        return window is not None and window.from_ms >= self.doubt.span.before_ms
