# The stand-in for a handler swallowed SIGTERM

**Found by** an independent check of [the mend for clients of other threads](10700-sigterm-dropped-the-usage-of-a-client-of-another-thread.md).

**How it showed.** A thread made a client while the main thread slept, in a process with threads of C, as after `import numpy`. It was stopped, and got `SIGTERM` and `SIGCONT`. 15 of 16 such processes lived on.

**Cause.** `faulthandler` stood in until the main thread had set a handler. In a thread that Python does not know it writes nothing, so the signal was gone.

**Mend.** The stand-in is deleted, with its socket and its thread. The pending call stays: it only has the main thread do what it would have done had it made the client. That covers servers whose main thread runs a loop, such as uvicorn.

These were judged by reading, and not built:

| option | why not |
|---|---|
| `all_threads=True`, which always writes | It walks the frames of running threads without the lock, and so can crash a busy process at any `SIGTERM`. |
| A function of the C library as the handler | It gets only the signal's number, so it can leave a trace only by changing the whole process, as by ignoring the signal. |
| A handler of our own in C | The package would need a build for each platform. |

**Cost.** If the main thread has not run Python since another made the client, `SIGTERM` kills at once, and the usage is lost unreported. That is back in K160.

**What is left.** Any handler in Python waits for the main thread, and nothing wakes that if the signal lands in another. That was so before the first mend, and K161 now says it. The only hook is `set_wakeup_fd`, which belongs to the program's event loop.

**Tests.** `test_sigterm_in_a_thread_of_c_is_not_swallowed` in Python's `test_process.py`. The cases of a main thread that sleeps, waits or is in C became `packages.TestSigtermClosesAClientThatWasMadeWhileTheMainThreadSlept`. That is expected to fail, and so is `TestSigtermThatLandsInAnotherThreadEndsASleepingProcess`.
