# 1464. A killed edge kept a new client out

**How it showed.** `faults.TestHostile` failed once on a calm machine: a new Go client of the polite tenant got no debit through in ten seconds. It did not happen again in 32 runs that started five times as many clients.

**Wrong guesses.** The last error was only that the time was up, so I first suspected a lost wake-up in the client, and a recent change to `poll`.

**The cause.** The round's folders were started again with their clocks put back, and refused a new client at once, for lack of room for sessions. The tenant had 58 sessions, and one held 266 KB of its 273.
It was the killed edge's: number 4,220 was not acknowledged, and 6,700 replies lay behind it. A new session needs one and a half times its owner's use to be free, which was 410 KB of 404. A dead session lasts ten minutes.

What held that number up was not seen. By its place it was sent when three replicas were killed, 1.6 s before the edge was. A write that may have run, and whose later copies get `OOM`, keeps its number until its deadline, which would fit.
These rules are the same in version 0.1, where this was not tried.

**It is open,** and the fault test is unchanged. `quota.TestAUserCanStartASessionBesideItsOwnDeadOne` is expected to fail.

**To try.**

- Let an edge number new commands in another session as soon as one is doubtful and refused, and not only when its session is full. Nothing would pile up.
- Add a command that asks whether a number has run, and closes it if not. Such a write could then get its `OOM` at once, and not `UNKNOWN`. That would also let `upgrade.TestUpgrades` drop its excuse for a crash.

**Another failure of that run was the test's.** `TestUpgrades` crashed all replicas, and began its audit as soon as they were ready. A Go client waits up to half a second before it dials again, and rightly answered `CLUSTERDOWN`. The test now waits for each client, on a key that the audit does not read.
