"""Lets a thread that may not set the handler of a signal leave that to the main thread."""

from collections.abc import Callable


class MainThread:
    """Runs one function in the main thread, as soon as that runs Python. Without ctypes it does nothing."""

    def __init__(self, function: Callable[[], None]) -> None:
        self._function = function
        try:
            import ctypes

            pending = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_void_p)
            self._pending = pending(self._run)
            self._add_pending = ctypes.PYFUNCTYPE(ctypes.c_int, pending, ctypes.c_void_p)(("Py_AddPendingCall", ctypes.pythonapi))
            self._true_handler = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_int)(("PyOS_getsig", ctypes.pythonapi))
            self._is_possible = True
        except (ImportError, AttributeError):
            self._is_possible = False

    def ask(self) -> None:
        if self._is_possible:
            self._add_pending(self._pending, None)

    def has_no_handler(self, number: int) -> bool:
        """It is for the function. The signal module does not know of a handler that was set from C."""
        return self._true_handler(number) is None

    def _run(self, _: object) -> int:
        self._function()
        return 0
