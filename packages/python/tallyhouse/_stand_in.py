"""Catches SIGTERM for a thread that may not set a handler, until the main thread has set one."""

import _thread
import faulthandler
import os
import signal
import socket
from collections.abc import Callable


class StandIn:
    """Any thread may have faulthandler write to a socket at a signal, and that needs no help from a main thread that is waiting.

    The main thread calls take_over as soon as it runs Python, and that must call end. The caller keeps begin and end apart.
    """

    def __init__(self, on_sigterm: Callable[[], None], take_over: Callable[[], None]) -> None:
        self._on_sigterm = on_sigterm
        self._take_over = take_over
        self._is_pending = False
        self._writer: socket.socket | None = None
        try:
            import ctypes

            pending = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_void_p)
            self._pending = pending(self._in_main_thread)
            self._add_pending = ctypes.PYFUNCTYPE(ctypes.c_int, pending, ctypes.c_void_p)(("Py_AddPendingCall", ctypes.pythonapi))
            self._true_handler = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_int)(("PyOS_getsig", ctypes.pythonapi))
            self._is_possible = hasattr(faulthandler, "register")
        except (ImportError, AttributeError):
            self._is_possible = False

    @property
    def is_on_duty(self) -> bool:
        return self._writer is not None

    def is_needed(self) -> bool:
        """Whether the signal would kill at once. The signal module does not know of a handler that was set from C."""
        return self._is_possible and self._true_handler(signal.SIGTERM) is None

    def begin(self) -> None:
        if self._is_pending or not self._is_possible:
            return
        try:
            if self.is_needed():
                self._listen()
        finally:
            self._is_pending = True  # before the call, which the main thread may answer at once
            if self._add_pending(self._pending, None) != 0:
                self._is_pending = False

    def _listen(self) -> None:
        self.end()
        reader, writer = socket.socketpair()
        reader.settimeout(None)
        writer.setblocking(False)
        _thread.start_new_thread(self._wait, (reader,))
        self._writer = writer
        faulthandler.register(signal.SIGTERM, writer.fileno(), all_threads=False)

    def _wait(self, reader: socket.socket) -> None:
        with reader:
            if not reader.recv(1):
                return
            faulthandler.unregister(signal.SIGTERM)
            if self.is_needed():
                self._on_sigterm()
            else:  # a handler has been set meanwhile
                os.kill(os.getpid(), signal.SIGTERM)

    def _in_main_thread(self, _: object) -> int:
        self._is_pending = False
        self._take_over()
        return 0

    def end(self) -> None:
        """Puts back the handler that it found, and so removes any that has been set since."""
        writer = self._writer
        self._writer = None
        if writer is not None:
            faulthandler.unregister(signal.SIGTERM)
            writer.close()
