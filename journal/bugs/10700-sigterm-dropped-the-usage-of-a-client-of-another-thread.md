# SIGTERM dropped the usage of a Python client that another thread had made

**Found by** [an earlier mend](9232-importing-the-python-package-kept-sigterm-from-ending-a-process.md), which left it open as K160.

**How it showed.** A thread made the client and opened a call. At `SIGTERM` the process died with nothing charged or reported. So did one under uvicorn whose client was made in the pool of threads, and one whose event loop had had a handler for a while.

**Cause.** `signal.signal` works only in the main thread. And whoever removes a handler leaves the real `SIG_DFL`.

**Mend.** Another thread asks the main thread to set the handler, with `Py_AddPendingCall`. That runs at the main thread's next instruction, which may never come if it sleeps or waits. Until then `faulthandler`, which any thread may register, writes to a socket at the signal, and a thread that reads it closes the clients. So all that the main thread ever sees is the state that was tested before.
The client's own thread also looks, whenever it wakes, whether the signal would kill at once, and takes it again.

| option | why not |
|---|---|
| A handler at import | It was tried, and kept programs with no client from ending. |
| The pending call alone | `time.sleep` and `accept` run no pending calls, even if they are interrupted. |
| `faulthandler` alone | uvicorn puts back `SIG_DFL` and raises the signal in the same breath, so the main thread must have wrapped its handler before. |
| A callback of `ctypes` as the handler | It would take the interpreter's lock inside a signal. |
| `faulthandler` in every process, which would also shorten K161 | Each process with a client would have one more thread for ever, also a server's master that forks. A call of C that keeps the interpreter's lock would still delay the end. |

**Cost.** The package uses `ctypes`, and without that acts as before. Setting `SIG_DFL` no longer makes a process with open calls die at once, unless the signal follows within half a second. A program that does both has killed itself, as with `os._exit`.

**Tests.** In Python's `test_process.py`: `test_sigterm_closes_a_client_that_another_thread_has_made`, with a main thread that runs, sleeps, waits or is in C, and the four other new ones beside it. They also passed on Python 3.12 and 3.13.

**Later** only the pending call was kept. The rest [let a program outlive its own kill](10710-a-python-program-ran-on-after-killing-itself.md), and [swallowed signals](10711-the-stand-in-swallowed-sigterm.md).
