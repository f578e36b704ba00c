# 3080. A count of allocations grew with the host's load

**Who found it.** An independent run of the whole check, in which `resp.TestALoneRequestAllocatesNothing` failed.

**How it showed.** Only on a busy host. In 500 runs the counts lay in two heaps, at 3 to 7 and at 16 to 18.

**The cause.** Once a second the process asks the kernel about each client's socket, and that allocated the answer. The test has a hundred connections and ten rounds, so each second that it lasted added ten.
With 4 ms of sleep after each request it counted 90, and a profile of all allocations named `socket.info`. The first guesses, the pools and the sweep, were wrong.

**The mend.** `info` has the kernel write to the stack. The test is unchanged.

**The test.** `poll.TestLookingForSilenceAllocatesNothing`.

**The cost.** None.
