# Five faults of the packages and of edited rules that stay open

Each was looked at again, after those around it had been mended. Only the first was tried in code.

**K203. A large burst fails in Node.** On a quiet moment of a crowded machine, 30,000 charges at once took 1.3 to 1.4 s, and 0.8 to 0.9 s in 0.4, and all were granted. A third of the time is the garbage collector's, and no function has over a twentieth. At busier moments both versions granted none, so the numbers below only show a direction.

| tried | result |
|---|---|
| No bound on the tries that are on their way | Twice the processor time, and none granted in three runs. Their windows pass in the socket. |
| No timer for each try, as a bound on what one shared timer could gain | About an eighth less processor time in the one round in which both granted all. |

Not counting the time in the queue would grant all, but then `timeoutMs` would bound nothing in an overload. It now has a test, in `TestTenThousandCallsInOneProcess`.

**K130. A refund under a small bucket.** Two counts cannot be exact. With a burst of 10, an old count of 897 and a new one of 7 are what 900 hits and a refund of 3 leave. They are also what 7 hits leave, if 890 more then come to an edge with the old rule. The first visitor should get 3, and the second none. A third key that counts refunds would tell those apart, but not whether hits at an old edge came before the refund or after it. So it would admit a refund too many, where now it admits one too few.

**K85. Keys that lie apart.** No command can change two slots at once, so two calls that each charge one key first can both take the last hit. Charging the old key first and giving it back on a refusal would strand hits at each failure in between.
For the idle edge, reading the record before its next call is not enough. The other edges do not charge its key until they have read theirs, a minute later. It would have to be bound by the new key meanwhile, which is a third way of carrying a count. That was not built.

**K161. A long call of C delays SIGTERM.** [The stand-in](10700-sigterm-dropped-the-usage-of-a-client-of-another-thread.md) could take the signal in every process, at the cost of a thread in each. That was judged the commoner harm.

**K75. A request is refused by the one before.** A handler may report after its last byte, and that report must be what is charged. So the call cannot end before that byte, and its caller can be quicker than the end. [Ending it sooner](9234-a-lower-report-just-after-the-response-was-overcharged.md) charged too much. It would take a command that frees a call's place and keeps its hold, and the store has none.
