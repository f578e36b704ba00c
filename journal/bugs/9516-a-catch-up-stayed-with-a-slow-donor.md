# A catch-up stayed with a slow donor

**Found by** an independent check of catch-up at the limits.

**How it showed.** One replica of five could send only 50 Mbit/s, beside 64 of live traffic. Another that was frozen for 4 s and picked it was still not ready 40 s later. With any other donor it took half a second.

**The cause.** A donor was left only after a timeout, and the timeout follows the donor's pace. The replica knew that it was not gaining, but only reported that.

**The mend.** A stream that has the link to itself, and whose pieces are used as they come, must shorten the gap within ten timeouts, which is two seconds or more. Otherwise the next donor is asked.

**The cost.** If the replica's own link is the narrow one, it goes round its donors, and loses what was on its way each time. It could not have caught up over that link anyway. A fetch of a state is unchanged.

**Test.** `catchup.TestADonorIsLeftOnlyIfItsLogGrowsFasterThanItSends`. We tried the simulator first, and it did not show the bug: its pieces were larger than the whole gap.
