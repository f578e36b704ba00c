# 722. A first connection was as old as the process

**How it showed.** On a busy machine `resp.TestScripts` failed once: a `TH.RESERVE` got `TRYAGAIN`, as held up for too long, in a test that took 60 ms.

**The cause,** found by reading. A connection's input is no older than the last moment at which its port's queue was seen to be empty. The first look came with the first `Accept`. A test that dialed before its server's goroutine had got there was dated from the start of the whole test program. A real process starts with its port, so there that date is about right.

**The mend.** `poll.Watch` looks at once, and the tests that send ids to such a server watch their port before they dial.

**The test.** `poll.TestAConnectionThatBeatsTheFirstAcceptIsNoOlderThanTheWatch`.

**The cost.** One system call for each port.
