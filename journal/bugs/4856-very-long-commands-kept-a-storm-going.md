# 4856. Very long commands kept a storm going

**Found by** an independent check: see [4503](4503-a-pause-refused-long-values.md).

**How it showed.** Gateways sent commands of 16 KB or more, and retried after a stall. None was refused, and all their answers stayed late.

**The cause.** One or two such commands make a connection deep, and a deep one's large writes were no evidence of a gateway. Otherwise it took 128 of them, more than a socket holds.

**The mend.** Eight writes of commands of 8 KiB or more show a gateway, if each came while replies were owed, made a deep backlog longer, and was too slow to count as sent at once. To count prompt answers was not tried, since a connection that sends one command at a time may go on to a pipeline.

**On real processes** a replica was paused for 1.5 s, and callers retried after 200 ms. All shared two cores, and each case ran once.

| gateways | commands a second, each | bytes | before | after |
|---|---|---|---|---|
| 8 | 40 | 40,000 | never ended | ended within 2.5 s |
| 16 | 60 | 40,000 | never ended | ended within 3.5 s |
| 16 | 120 | 20,000 | never ended | ended within 1.5 s |
| 4 | 200 | 17,000 | never ended | ended within 1.5 s |

Four kinds of loader, with values of 9 to 40 KB, had no refusal through the same pause, also beside six busy loops. The suite of storms needs 20 cores, and was not run. Its commands are short.

**The test** is `admit.TestAGatewayWithLongCommandsIsNotDeepInAStall`. **The cost** is that a loader of such commands which sends under 5 MB a second can now be refused in a stall, like any other that sends at its own pace.

**What is left** is a gateway that sends such commands at over 5 MB a second on one connection, or is its user's only one. Through a stall it sends what a loader would. That stays a known issue.
