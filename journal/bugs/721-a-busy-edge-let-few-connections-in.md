# 721. A busy edge let few connections in

**How it showed.** An edge with one thread served 200 deep pipelines of `PING`, and another client dialed nearly 200 times a second. Its median wait for a first reply was 363 ms and grew throughout; beside 1,000 pipelines it was 879 ms. Before [entry 510](510-callers-that-dial-again.md) it had been 20 and 135 ms. Nobody had given up, and there was no storm. Edges reach replicas through the same port.

**The cause.** The RESP server lets in four connections for each thread, and takes another when one has had its first turn. That turn came at the end of the line of all who have not logged in, which without a users file is everybody. So four got in for each trip of the line, however slow that was.

**The mend.** A connection that has waited 8 ms for its first turn [goes next](../../internal/process/poll/readers_linux.go). The medians are now 12 and 10 ms.

**The test.** `poll.TestASlowLineLetsNewConnectionsIn`, with a planted bug.

**The cost.** New connections can take up to about 500 turns a second of each thread from the old ones, also in a storm. A busy process may let in no more than that.
