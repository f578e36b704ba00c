# uvicorn's workers dropped usage at SIGTERM

**Found by** an independent check of the mends of the packages.

**How it showed.** Under `uvicorn --workers 2`, 20 served calls ended in a short outage, and `SIGTERM` came. None was charged or reported. 0.4 did the same.

**Cause.** A worker imports the application while uvicorn's handler is set, so the package set none. uvicorn then puts `SIG_DFL` back and raises the signal again, and no hook of the exit runs.

**Mend.** The package wraps uvicorn's handler. Putting `SIG_DFL` back drops the wrapper, whose finalizer sets the package's handler before the signal is raised. To close at the first signal would have failed the requests that uvicorn still serves.

**Cost.** It relies on CPython's counting of references, and on the name of uvicorn's module. Another server that ends in this way needs `close()` in the lifespan.

**Tests.** `test_sigterm_closes_a_client_that_was_made_while_uvicorn_served` in Python's `test_process.py`.
