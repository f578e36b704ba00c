# Usage was dropped as a process ended

**Found by** an independent check of suspected losses, and those of the clients and of a new user.

**How it showed.** An async `close()` on a healthy store charged a third of 1,500 calls. At `SIGTERM`, and at the end of a worker of `multiprocessing`, waiting ends were neither charged nor logged.

**Cause.** `close()` knew nothing of first tries. The plain client relied on `atexit` alone, and Node had no hook.

**Mend.** An end is counted from the moment when it is made. Both packages close their clients at a `SIGTERM` that nothing else handles, and then die of it. Python also does so at its exit and at a worker's, for the async client too. Node reports what it has at `process.exit()`. Python closes in a new thread, since the signal may interrupt the holder of a lock.

**Cost.** Importing the Python package sets a handler of `SIGTERM`, if there is none. A process may take 10 s more to end in an outage, and one that is stuck in C, or in a loop of JavaScript, ends only at `SIGKILL`. What a killed process has in memory is still lost: to keep it would need a file for each process, and somebody to send it.

**Tests.** In `packages.TestEveryClient`: "close waits for the ends that are on their way"; "SIGTERM waits for open calls and waiting ends"; "an exit in an outage reports what waits". In Python's `test_process.py`: `test_a_worker_of_multiprocessing_ends_its_calls`, `test_sigterm_closes_a_client_that_another_thread_has_made`, `test_a_program_that_handles_sigterm_stays_in_charge`. The script for `SIGTERM` held before the README named that signal, which now makes it return at once.

**Later** the import stopped setting a handler, since that [kept processes alive](9232-importing-the-python-package-kept-sigterm-from-ending-a-process.md).
