# A run of pauses refused every id

**How it showed.** An edge was stopped for 120 ms in every 180, as a container is whose share of the processor is used up. It went on serving,
but after five seconds every `TH.ONCE` got `TRYAGAIN`, on old connections and on new ones, for as long as that lasted.

**The cause.** Pauses with short breaks count as one, and [a try's doubt](330-later-commands-renewed-a-trys-date.md) was set as it was sent on. So one
span had to cover all that a connection held back. It grew with the run, until no try could be within its five seconds.

**The mend.** A try gets its doubt as it is read, and that reaches back only to the connection's last input or its handshake. And a try with nothing
behind it has none, since the kernel's date is its own. That excludes TLS, and a client that has closed: a close renews the date too.

**Tests.** `resp.TestDoubtDoesNotGrowThroughARunOfPauses` and `server.TestALoneTryIsDoubtedOnlyIfItsClientHasClosed`. The first has a planted bug in `repeats.patch`.

**The cost.** One system call for a lone try after a pause. Speed was not measured. In a run of over five seconds, the first input on a connection that has been
silent for as long, or is new, can still get `TRYAGAIN` if it is a pipeline. So can the first on an idle connection with TLS. A retry on that connection runs.
That is a known issue, and `TestAPipelineOnASilentConnectionInARunOfPauses` is expected to fail.

**The attack.** Somebody else left tries in the sockets of a paused edge and a paused replica, in one pause and in a run, with 14 kinds of ending: a close, a reset,
half a command, an empty line and more. One charged twice: [573](573-an-urgent-byte-renewed-a-trys-date.md).

**Since then,** a try's date [holds through pauses of any length](472-a-short-pause-charged-twice.md), on every system.
