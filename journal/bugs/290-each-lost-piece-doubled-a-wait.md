# Each lost piece doubled a wait

**How it showed.** In a simulated cluster that lost a tenth of its frames, a replica fetched a state of a few kilobytes for twenty seconds, and did not finish.

**Cause.** A transfer asks a silent donor again after twice the longest that a piece has lately taken. A piece that was lost comes only after that second request, and its whole wait was taken for the donor's pace. So each loss doubled the wait, without limit. It had reached ten seconds, while the chunks of that stream stayed claimed.

**The mend.** A silent stream is asked how far it has got after four election timeouts, whatever its donor's pace. That pace still decides when a donor counts as overdue.

**Test.** `TestLostPiecesDoNotMakeATransferEverMorePatient`. With three tenths lost, its ten transfers took 1.2 to over 20 s before, and take 0.9 to 2.3 s.

**Cost.** On a link so thin that a piece takes over 400 ms, each stream sends a small request that often, and gets a small answer.
