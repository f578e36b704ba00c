# A gateway that could not reach the store admitted everybody in silence

**Found by** an independent check that played a new user, and one of what the code relies on.

**How it showed.** With a wrong port and `admit`, a suspended customer was served 100 times, and no line was logged. Node took every IPv6 address for an outage.

**Cause.** Nothing logged an admission. node-redis's handshake for notices of maintenance looks the address up with its brackets.

**Mend.** Both warn at the first admission, then once a minute, and when the store answers again. That handshake is switched off.

**Cost.** None. The script that showed the first fault now gives no verdict: it reads the last line of Node's output as a number, and that line is now a report of lost usage at the exit.

**Tests.** In `packages.TestEveryClient`: "admitting is logged"; "an edge can have an IPv6 address".
