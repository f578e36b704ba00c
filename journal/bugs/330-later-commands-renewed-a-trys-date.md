# Later commands renewed a try's date

**How it showed.** In an attack on [the mend for stranded tries](138-a-stranded-try-charged-again.md). An edge was frozen
with a `TH.ONCE` in one of its sockets. The gateway tried elsewhere and was charged, but kept the connection, as a client
does whose callers share one. It sent a `PING` after the id had ended. When the edge woke, the order was charged again.

**The cause.** A try was dated by the kernel, which dates all that waits in a socket by its last byte. The loop knows the first byte by
when it saw it, and a frozen loop sees nothing. Time behind a connection's unread long replies was left out of the date too.

**The mend.** The date cannot be known, so the try carries its doubt: how much earlier it may have come (`resp/pause.go`).
Dating it at the start of the pause would not do, since a new use of an id that had ended would then pass for a repeat.
The state machine refuses it with `TRYAGAIN` if its id ended within the doubt, or if the doubt takes it past its five seconds.
Otherwise the answer is the same at either date, and it runs.

**What is left.** A pause of under 100 ms is not noticed, so an id must outlast its tries by that much. `resp.TestATryThatLayThroughAShortPauseChargesOnce` is expected to fail for that.
On Linux, HTTP needs none of this, since a connection has one request at a time. The Go client dates its own tries.
Off Linux no kernel gives a date, so the doubt covers RESP, and nothing covers HTTP. No test runs there, but with the kernel's dates taken out on Linux,
the test over RESP passed, and `server.TestARequestThatWaitedInASocketChargesOnce` charged twice.

**Tests.** `server.TestATryThatWaitedBeforeOtherCommandsChargesOnce`, `resp.TestOnlyWhatMayHaveLainThroughAPauseIsDoubted` and
`quota.TestATryOfDoubtfulDateIsRefusedOnlyIfThatMatters`. The planted bugs are in `repeats.patch`.

**The cost.** Two bytes in each `TH.ONCE` and call, and a goroutine that wakes twenty times a second. After a pause of
five seconds, a `TH.ONCE` that waited in a socket gets `TRYAGAIN`, even one that came at its end, unless its date is certain. Speed was not measured.

**The attack.** It found no second charge. But many short pauses in a row [refused every id](400-a-run-of-pauses-refused-every-id.md), which is mended.

**Since then,** a try's date [holds through pauses of any length](472-a-short-pause-charged-twice.md), on every system.
