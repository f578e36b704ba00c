"""Closes the clients of a process that is ending, so that their usage is charged or reported."""

import _thread
import atexit
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING
from weakref import WeakSet

from ._main_thread import MainThread
from ._tries import FIRST_PAUSE

if TYPE_CHECKING:
    from ._keeper import Keeper

CLOSE_TIMEOUT = 10.0

_keepers: "WeakSet[Keeper]" = WeakSet()
_lock = threading.RLock()
_hooked_pid = 0
_has_taken_sigterm = False
_is_dying = False
_forking = threading.local()


def watch(keeper: "Keeper") -> None:
    global _hooked_pid
    with _lock:
        _keepers.add(keeper)
    is_hooked = _hooked_pid == os.getpid()
    _hooked_pid = os.getpid()
    _take_sigterm()
    if is_hooked:
        return
    if threading.current_thread() is not threading.main_thread():
        _main_thread.ask()  # only once, since a SIG_DFL that the program sets later is its own wish
    atexit.register(_close_all)
    processes = sys.modules.get("multiprocessing")
    if processes is not None and processes.parent_process() is not None:  # its workers leave without atexit
        sys.modules["multiprocessing.util"].Finalize(None, _close_all, exitpriority=0)


def _close_all(timeout: float = CLOSE_TIMEOUT) -> None:
    deadline = time.monotonic() + timeout
    with _lock:
        keepers = [keeper for keeper in _keepers if keeper.pid == os.getpid()]
    try:
        for keeper in keepers:
            keeper.shut()
        while time.monotonic() < deadline and not all([keeper.is_drained() for keeper in keepers]):
            time.sleep(FIRST_PAUSE)
    finally:
        for keeper in keepers:
            keeper.stop()


class _UnseenHandler(int):
    """It equals SIG_DFL, so the signal module gives that to a program which asks for the handler or replaces it.

    A program that found a function there would pass the signal on, and we could not tell whether it wants to end.
    """

    def __int__(self) -> int:
        raise TypeError  # or signal.signal would set the real SIG_DFL

    def __call__(self, *_: object) -> None:
        _on_sigterm()


class _Relay:
    """Stands for the handler of a uvicorn that is serving. That puts SIG_DFL back, which drops this, and raises the signal again."""

    def __init__(self, handler: Callable[..., object]) -> None:
        self._handler = handler

    def __call__(self, *given: object) -> None:
        self._handler(*given)

    def __del__(self) -> None:
        if not sys.is_finalizing() and signal.getsignal(signal.SIGTERM) is signal.SIG_DFL:
            _take_sigterm()


def _take_sigterm() -> None:
    """Only where it would kill the process at once. Whoever else handles it ends the process in order."""
    global _has_taken_sigterm
    if _is_dying:
        return
    found = signal.getsignal(signal.SIGTERM)
    with suppress(ValueError):  # only the main thread may
        if found is signal.SIG_DFL:
            # After its shutdown, uvicorn puts back the handler that it found. So it must find ours.
            signal.signal(signal.SIGTERM, _on_sigterm if "uvicorn" in sys.modules else _UnseenHandler(signal.SIG_DFL))
            _has_taken_sigterm = True
        elif callable(found) and _is_uvicorns(found):
            signal.signal(signal.SIGTERM, _Relay(found))


def _is_uvicorns(handler: object) -> bool:
    return getattr(handler, "__module__", None) == "uvicorn.server"


def _take_sigterm_for_a_thread() -> None:
    is_free = _main_thread.has_no_handler(signal.SIGTERM) or _is_uvicorns(signal.getsignal(signal.SIGTERM))
    if is_free and _hooked_pid == os.getpid():  # a forked child inherits the request
        _take_sigterm()


_main_thread = MainThread(_take_sigterm_for_a_thread)


def _has_sigterm() -> bool:
    return _has_taken_sigterm and signal.getsignal(signal.SIGTERM) in (signal.SIG_DFL, _on_sigterm)


def _on_sigterm(*_: object) -> None:
    global _is_dying
    if not _has_sigterm():  # a later handler has passed it on, and is in charge
        return
    _is_dying = True
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    try:
        _thread.start_new_thread(_close_and_die, (CLOSE_TIMEOUT,))  # the code that we have interrupted may hold a lock
    except RuntimeError:
        _close_and_die(0)


def _close_and_die(timeout: float) -> None:
    try:
        _close_all(timeout)
        for stream in sys.stdout, sys.stderr:  # on_lost may have printed
            stream.flush()
    finally:
        os.kill(os.getpid(), signal.SIGTERM)
        os._exit(128 + signal.SIGTERM)  # the first process of a container does not die of that


def _before_fork() -> None:
    """Python forgets a signal that reaches a handler in a child's first moments."""
    _forking.has_blocked = _has_sigterm() and signal.SIGTERM not in signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])


def _after_fork() -> None:
    if getattr(_forking, "has_blocked", False):
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])


def _start_child() -> None:
    """It has nothing to close until it uses a client."""
    global _lock, _has_taken_sigterm, _is_dying
    _lock = threading.RLock()
    _is_dying = False
    if _has_sigterm():
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
    _has_taken_sigterm = False
    _after_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_parent=_after_fork, after_in_child=_start_child)
