"""Closes the clients of a process that is ending, so that their usage is charged or reported."""

import _thread
import atexit
import os
import signal
import sys
import threading
import time
from contextlib import suppress
from typing import TYPE_CHECKING
from weakref import WeakSet

from ._tries import FIRST_PAUSE

if TYPE_CHECKING:
    from ._keeper import Keeper

CLOSE_TIMEOUT = 10.0

_keepers: "WeakSet[Keeper]" = WeakSet()
_lock = threading.RLock()
_hooked_pid = 0


def watch(keeper: "Keeper") -> None:
    global _hooked_pid
    with _lock:
        _keepers.add(keeper)
    _take_sigterm()
    if _hooked_pid == os.getpid():
        return
    _hooked_pid = os.getpid()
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


def _take_sigterm() -> None:
    """Only where it would kill the process at once. Whoever else handles it ends the process in order."""
    if signal.getsignal(signal.SIGTERM) is signal.SIG_DFL:
        with suppress(ValueError):  # only the main thread may
            signal.signal(signal.SIGTERM, _on_sigterm)


def _on_sigterm(*_: object) -> None:
    if signal.getsignal(signal.SIGTERM) is not _on_sigterm:  # a later handler has passed it on, and is in charge
        return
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


def _renew_lock() -> None:
    global _lock
    _lock = threading.RLock()


_take_sigterm()  # now too, since another thread may make the first client
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_renew_lock)
