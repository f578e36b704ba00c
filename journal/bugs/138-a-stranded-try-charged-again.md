# A stranded try charged again

**How it showed.** One replica of five was cut off with a `TH.ONCE` in its lane. The gateway tried
again elsewhere, and was charged. The replica came back after the id had ended, and one order of 30
had taken 60.

**The cause.** An id was judged when its command ran, and nothing bounded how late that could be.

**Why the obvious mend is not enough.** Refusing a try whose stamp plus its ttl has passed leaves two ways:

- The stranded try is the *later* one. It has a later stamp, so it outlives the id that the first one made.
- The try is stranded before it has a stamp: in a frozen process's socket, or in TCP between an edge and a replica.

**The mend.** A `TH.ONCE` or a call carries its arrival, which the first edge, Go client or replica
sets (`command/arrival.go`). The id is judged as of that arrival. Its record is kept 5 s beyond its end,
and a try whose turn comes 5 s after its arrival is refused, with its whole transaction or script.
So a try that arrived in the id's life either finds the record or does not run. A `TH.RESERVE` is
refused 5 s after its stamp, so that it seldom opens again a hold that was settled.

An arrival counts from when the kernel got the request, so a frozen process's sockets are covered: over HTTP
by `TCP_INFO`. A pause while it waits for the loop counts too. And an edge no longer lets a pong that was held up put its idea of the time back.

The checker used to excuse a lost try that ran after its id had ended. It no longer does.

**What is left.** Time spent before the store's first process is invisible to it, and so, off Linux, is the time that a request over HTTP spends in a frozen process's socket. The README lists that. So is a pause that strikes in the microsecond
between a front end's look at the clock and its backend's. And a settled hold is
not remembered, so a late `TH.RESERVE` can still open it again. That hold lapses and is given back.

**Tests.** `quota.TestATryThatIsHeldUpNeverChargesAgain`, `TestWhatIsHeldUpChangesNothing`, `server.TestARequestThatWaitedInASocketChargesOnce`, and
`sim.TestStrandedTriesChargeOnce`, whose trial is also among the simulator's seeds. The planted bugs are in `repeats.patch`.

**The cost.** An id takes its room for 5 s longer, which is six times the room for ids of one second.
A `TH.ONCE` that waits 5 s gets `TRYAGAIN`, even in a loader's pipeline. An edge learns of a jump in the
cluster's time within a second, and until then its tries may be refused so too. A `TH.ONCE` or a call is
8 bytes longer. Speed was not measured.

**The attack.** A try in a frozen process's socket still charged twice if [later commands followed it](330-later-commands-renewed-a-trys-date.md), which is mended.
Two things are left that break no promise. A try that first reaches the store after its id has ended is outside "within `ttl_ms`", and no bounded
store could know it. A late `TH.RESERVE` is safe only "while the hold is open", takes nothing for good, and inside `TH.ONCE` takes nothing at all
(`quota.TestALateReserveTakesNothingForGoodAndWithAnIDNothingAtAll`). The page on retries now says both. The simulator's trial no longer ends its loss of frames before it requires answers.

**Since then,** a try's date [holds through pauses of any length](472-a-short-pause-charged-twice.md), on every system.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
