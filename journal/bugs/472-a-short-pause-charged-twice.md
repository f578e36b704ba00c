# A short pause charged twice

**How it showed.** A try lay in a socket through a pause of 90 ms, and a command behind it renewed its date. Its id had ended by that date, so it charged again.
Over HTTP a pause of any length did that off Linux, and on Linux if anything followed the request. And in a long run of pauses, a new id could be
[refused needlessly](400-a-run-of-pauses-refused-every-id.md).

**The cause.** A try's [doubt](330-later-commands-renewed-a-trys-date.md) came from a detector of pauses. That missed short ones, and could not tell what had been read in a break.
A wait of under 50 ms for the backend's loop was left out of the date too.

**The mend.** The detector is gone. Input came after its socket was last seen to be empty, whatever has happened since, so that is where the doubt begins.

- On Linux, each round of the loop shows which sockets have had no input. It now looks at least every 25 ms.
- Other sockets, which are HTTP's and all those on other systems, are polled as often (`poll/watch.go`).
- A socket that is never empty, like a loader's, is asked how much it holds. What lies beyond that came later.
- A new connection came after its listener was last seen empty.
- Each later step says when it measured a command's age, and whatever passes until the next takes that up is doubt as well. Doubts are rounded up.

**Tests.** `resp.TestATryThatLayThroughAShortPauseIsDatedNoLaterThanItCame`, `TestAPipelineOnASilentConnectionInARunOfPauses`, `server.TestARequestThatWaitedBeforeAnotherChargesOnce`
and `edge.TestAShortWaitInTheInboxIsDoubt`. `resp.TestATryThatWaitedToBeAcceptedIsDatedNoLaterThanItCame` runs the way of other systems on Linux. The planted bugs are in `repeats.patch`.
The simulator has no sockets, so it cannot show this.

**The cost.** An id [can hold for up to 50 ms too long](680-a-repeat-was-refused-as-its-id-ended.md).
All of a try's wait in a socket now counts toward its five seconds, where a backlog used to renew its date.
An idle process wakes 40 times a second for its loop, each listener and its HTTP connections, and polls all of those. There are two more readings of the clock for each read.
Speed was not measured, and nothing was run on macOS.

**The attack.** Somebody else found [a second charge in an HTTP pipeline](681-a-pipelined-request-was-dated-by-the-next.md), and that
[loaders are refused sooner](683-loaders-of-ids-are-refused.md). Idle connections were refused nothing. But 18,000 of them cost an edge 27% of a core over HTTP, against 4% over RESP.
