# Some ways into the store skipped the deadline

**Who found it.** Two independent checks: one of clients' histories under faults, and one of things that nobody had tried.

**How it showed.** Requests with a deadline of 200 ms waited 3 s in the sockets of a paused edge, and then ran. Over HTTP every endpoint did. Over Redis's protocol `TH.TIER SET`, `TH.PLAN SET`, `FLUSHDB` and `TH.PURGE` did, and with groups a Go client's `SetTier`. An old tier replaced a newer one that had been acknowledged, and a flush deleted a key that was written 3 s after it.

**The causes.** Each way made its own terms, and three left something out.

| way | what it lost |
|---|---|
| HTTP | The time began when the request was read. Only a request with an id was dated, and that date was lost if its caller had hung up. |
| Commands that leave the loop | They ran under the server's context, with no deadline, age or patience. |
| A change of a plan, with groups | The router kept only its user. |

**The mend.** `ask.RunUnder` is the one way for HTTP and for commands that leave the loop, and refuses what is late. Every HTTP request has its arrival, by the kernel's date of its last read, which costs no system call. A close renews that date, so a request with a deadline does not run once its caller has hung up. A change of a plan keeps its terms for the step that runs it.

A flush or a purge is judged once, before its first page. To judge each page would have let a user with a deadline of 20 ms never finish one.

**Elsewhere.**

- A command that waited for an earlier one on its key was sent under the connection's deadline of that later moment, so a `TH.DEADLINE 0` behind it lifted its own. Each command now keeps the one that it came under.
- `SCRIPT FLUSH` ran late too.
- Time behind a connection's own flush, or its row of tiers, counted as age, so an idle store could refuse what followed. It is now left out, unless a deadline was named.

**What is left.** Envoy's port takes no dates from the kernel, and on purpose a reset there stops no charge (K80). And the kernel dates only the newest bytes of a socket. So if a client goes on writing to one Redis connection all through a pause, its older commands look younger than they are.

**The cost.** A connection's slot is eight bytes longer. An HTTP request that has waited over a second in its socket is now refused by the default deadline, as over Redis's protocol.

**Test.** `groups.TestNothingRunsAfterItsDeadlineByAnyWayIn` sends 39 kinds of command over Redis's protocol, 22 over HTTP with and without a hang-up, and 7 from Go. It pauses a replica, an edge, and an edge with two groups.
