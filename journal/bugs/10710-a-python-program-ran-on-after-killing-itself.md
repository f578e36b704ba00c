# A Python program ran on after it had killed itself

**Found by** an independent check of [the mend for clients of other threads](10700-sigterm-dropped-the-usage-of-a-client-of-another-thread.md).

**How it showed.** A handler put `SIG_DFL` back, cleaned up for a second, and sent `SIGTERM` again. The kill returned, and the program did 100 more jobs in 10 s, after its own clean-up.

**Cause.** While a call was open, the client's thread replaced any `SIG_DFL` within half a second. The package's handler closes in another thread, and returns.

**Mend.** That part is undone: the client's thread no longer looks at the signal. Other threads ask for the handler only with the process's first client, or a worker that makes one during the clean-up would do the same harm.

| option | why not |
|---|---|
| Tell a `SIG_DFL` that an event loop leaves from one that comes before a kill | Both are the same call. |
| Have the handler wait for the closing | The program's other threads would run on, and the main thread may hold a lock that closing needs. |

**Cost.** A program whose event loop has had the signal again loses its open calls at a later `SIGTERM`, unreported. That is back in K160. To work on after giving up its locks can harm anything that a program has, so that was the worse bug.

**Tests.** `test_a_program_that_kills_itself_goes_no_further` in Python's `test_process.py`. The test of the event loop is now `packages.TestSigtermClosesAClientAfterAnEventLoopHasHadTheSignal`, and is expected to fail. The first mend had also dropped the check that a loss is reported at `SIGTERM` in an outage, which is back as `TestSigtermInAnOutageReportsWhatIsLost`.

**What is left.** A later check found that a handler which puts `SIG_DFL` back, and only then makes a client, still runs on after its own kill: for 10 s, with the store down. A new client cannot tell that `SIG_DFL` from the one that a program starts with. That is part of K161, and has no test of its own.
