# 3220. A slow clock that rebooted made time lag

**Who found it.** The fault suite, at seed 32 of `make faults-long`: see [2060](../2060-the-fault-suite-on-the-rebuilt-store.md).

**How it showed.** A replica whose clock was 5 s slow lost power, and returned in a bare majority. Windows answered by a time up to 108 ms old, and the lag shrank by only 10 ms a second.

**The cause.** It borrowed its peers' floors. Those are lower bounds, which had lost one message's delay on their way to the peers, and another on the way back. The peers took the result for its time, and conceded the rest.

**The mend.** A borrower keeps a *doubt*: up to two round trips, and no more than its peers' calendars allow. It adds that to its echoes, from which the peers take the most that it may vouch for, so they concede nothing.
It raises its floor within the doubt as its readings improve. That alone, which 2060 thought of, would come too late: the peers concede within one beacon.

**What failed first.** The borrower took the upper end as its floor. That left a lag of only 3.4 ms over links of 80 ms, and passed seed 32.
But an independent check of the mends rebooted two slow clocks of three behind a delay of 450 ms. They were a majority, and locks ended 0.45 s early.

**The tests.** `beacon.TestTimeIsRightOnceASlowClockHasLeftABareMajority` was marked as a known bug. Once the links take 1 ms, the lag is now under 5 ms, where it was 84. Once every clock is right there is none, where there were 40 ms.
`TestSlowClocksThatRebootTogetherDoNotPutTimeAhead` fails with the first try.

**What stays.** For as long as the links are slow, such a majority's time lags by up to a round trip.

**The cost.** None is known.
