# Node never exited after close, and a dropped Python client kept its socket

**Found by** an independent check of the clients, and one that played a new user.

**How it showed.** Most programs that closed under traffic were still running 12 s later. With a Python client for each request, the process ran out of files.

**Cause.** A call that was granted during `close()` opened a new connection for its end. `atexit` had a strong reference to each client.

**Mend.** `close()` waits for begins, releases what they were granted, and opens no connection afterwards. The hook at the exit has weak references.

**Cost.** A begin that is granted during `close()` throws.

**Tests.** In `packages.TestEveryClient`: "close releases a call that is granted meanwhile, and lets the process end". In Python's `test_process.py`: `test_a_dropped_client_gives_back_its_connection`.
