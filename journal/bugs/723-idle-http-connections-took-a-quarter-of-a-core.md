# 723. Idle HTTP connections took a quarter of a core

**How it showed.** In a profile of an HTTP storm, a sixth of the edge's time went to watching 2,800 connections for input. With no storm and no request, 12,000 idle connections then took 27% of a core. A storm leaves thousands, so it lowered the capacity that was to end it.

**The cause.** [Entry 472](472-a-short-pause-charged-twice.md) dates a try from when its socket was last seen empty. For sockets that are on no loop, that was a `poll` of every one, each 25 ms.

**The mend.** On Linux [the kernel lists](../../internal/process/poll/probe_linux.go) those that have input, and the rest are dated as before. If it ever refuses a socket, each is asked about again. The same idle edge now takes under 5%.

**The test.** `poll.TestInputIsFoundWithoutAskingAboutEachSocket`, with a planted bug. It asks how input is found, and times nothing.

**The cost.** Two system calls and an entry in the kernel for each HTTP connection, and one descriptor. This did not end the HTTP storm.
