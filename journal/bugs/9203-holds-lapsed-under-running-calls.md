# Holds lapsed under running calls

**Found by** an independent check of the clients, and those of suspected losses and of what the code relies on.

**How it showed.** Of 6,000 open calls in Python, the store held about 2,000, and granted the rest of the money again. After one thread had failed to start, Python never renewed again. In Node, three short breaks let a hold lapse.

**Cause.** Python waited for each renewal before the next. It set its flag before the thread had started. Node tried each renewal once.

**Mend.** Both renew 500 at a time, on a connection of their own, and try again within half a second. A thread that fails to start is logged, and each later use of the client tries again.

**Cost.** One more connection to an edge, and a thread for the async client. While no thread can start, or nothing uses the client after that, a long call is not renewed.

**Tests.** `packages.TestTenThousandCallsInOneProcess`. In `packages.TestEveryClient`: "a renewal that fails is soon tried again". In Python's `test_process.py`: `test_calls_are_renewed_after_a_thread_has_failed_to_start`.
