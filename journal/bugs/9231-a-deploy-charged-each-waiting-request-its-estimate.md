# A deploy charged each waiting request its estimate

**Found by** an independent check of the mends of the packages.

**How it showed.** Ten requests to Express waited for their upstream as `SIGTERM` came. None got a byte, and 20,000 was charged. 0.4 charged nothing. When uvicorn's graceful shutdown timed out, both versions charged it.

**Cause.** Closing ended each open call without asking the middleware, and Node [now closes at that signal](9205-usage-was-dropped-as-a-process-ended.md). The ASGI middleware waived after an exception, but not after a cancellation.

**Mend.** A middleware marks its call as unserved until the first byte or a hang-up. Closing waives such a call if it has reported nothing, and so does a cancellation. Some servers cancel when the caller hangs up, so the middleware first reads what has already arrived.

**Cost.** A request that is served after `close()`, and reports nothing, is free. So is one whose server cancels it at a hang-up and sends no disconnect.

**Tests.** In `packages.TestEveryClient`: "closing charges nothing for a request that has had no byte". In Python's `test_process.py`: `test_a_cancelled_request_is_free_unless_its_caller_has_gone`.
