# Under gevent, the first call froze the worker

**Found by** an independent check of the mends of the packages.

**How it showed.** Under `gunicorn -k gevent --preload`, every request timed out after the first call. 0.4 served them all.

**Cause.** The mend of [lapsed holds](9203-holds-lapsed-under-running-calls.md) bound `SimpleQueue` and `sleep` at import, before the worker patches them. The background thread was then a greenlet that waited in C, and never yielded.

**Mend.** Both are looked up when used. The queues are made afresh after a fork.

**Cost.** None.

**Tests.** `test_a_worker_waits_with_the_queue_that_gevent_has_put_in_after_the_fork` in Python's `test_process.py` replaces the queue as gevent does. gevent itself was run only by hand.
