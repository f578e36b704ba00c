# Importing the Python package kept SIGTERM from ending a process

**Found by** an independent check of the mends of the packages.

**How it showed.** With no client, three programs outlived the signal, and 0.4 ended in all. One passed it on to the earlier handler, if that was a function. One terminated a child just after the fork. One was in a long query of SQLite.

**Cause.** The [mend of usage that was dropped](9205-usage-was-dropped-as-a-process-ended.md) set a handler at import. Python runs a handler only between its own instructions, and forgets the signals of a child's first moments.

**Mend.** Only making a client sets the handler. It is a callable integer that equals `SIG_DFL`, so the `signal` module gives a later handler the default, as before. The signal is blocked over a fork, and the child starts with the real default.

**Options not taken.** To die when the signal is passed on would kill programs that pass it on and then shut down in order. To set no handler would bring back a silent loss, which is worse than a late end. To hold the signal only while there is work needs the main thread, and the work ends in another.

**Cost, and what is left.** A client that another thread has made is no longer closed at the signal, as in 0.4 (K160). With a client, a long call of C still delays the end (K161). uvicorn puts back the handler that it found, so once that is imported the handler is a visible one.

**Tests.** In Python's `test_process.py`: `test_an_import_leaves_sigterm_alone`, `test_a_later_handler_finds_the_default`, `test_a_child_dies_of_sigterm_from_its_first_moment`. The test of a client that another thread has made became that of K160.
