# 573. An urgent byte renewed a try's date

**How it showed.** Found by attacking the mend of [400](400-a-run-of-pauses-refused-every-id.md). A `TH.ONCE` lay in the socket of a paused edge, while its repeat ran
elsewhere. Its client then sent one byte out of band, as telnet does for an interrupt. When the edge woke, the id had ended, and the try charged again.

**The cause.** The kernel dates a buffer by its last byte, but a read stops before an urgent one. So the try seemed to have nothing behind it, and its date
was trusted. For the same reason, input behind such a byte lay unread until more came.

**The mend.** A date is not trusted while an urgent byte waits, and the socket is then read until it is empty.

**The test.** `poll.TestAnUrgentByteHidesNoInputAndVouchesForNoDate`, with a planted bug in `repeats.patch`. With real processes, 8 of 8 such tries had charged twice, and now none does.

**The cost.** One more system call for a lone try after a pause.

**The attack.** Somebody else read the mend and its test, and found no fault. It was not tried again with real processes.
