# With redis-py 8.0 or 8.1, the async client froze over TLS

**Found by** an independent check of what the code relies on.

**How it showed.** At 200 charges a second, the event loop stood still for 3 to 4 s.

**Cause.** Those versions read the system's authorities for each connection. The package allowed them, and was tested only with 8.2.1.

**Mend.** It requires the version that its tests use.

**Cost.** Users of an older one must upgrade it.

**Tests.** In Python's `test_process.py`: `test_these_tests_run_on_the_oldest_redis_py_that_is_allowed`. It compares the two versions, and does not time the loop.
