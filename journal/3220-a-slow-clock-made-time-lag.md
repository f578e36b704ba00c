# 3220. A slow clock that rebooted made time lag

**Who found it.** The fault suite, at seed 32 of `make faults-long`: see [2060](2060-the-fault-suite-on-the-rebuilt-store.md).

**How it showed.** A replica whose clock was 5 s slow lost power, and returned in a bare majority. Windows answered by a time up to 108 ms old, and the lag shrank by only 10 ms a second.

**The cause.** It borrowed its peers' floors. Those are lower bounds, which had lost one message's delay on their way to the peers, and another on the way back. The peers took the result for its time, and conceded the rest.

**The mend.** A borrower adds up to two round trips, but goes no further than the peer's calendar can have got. So it errs ahead. That is the harmless side: a majority goes by its earliest machine, and the borrower concedes its excess as its readings improve.

Entry 2060 thought of borrowing for as long as the readings improve. That was not built, because the peers concede within one beacon, and there is then nothing left to borrow.

**The test.** `beacon.TestTimeIsRightOnceASlowClockHasLeftABareMajority`, which was marked as a known bug:

| links | lag before | lag now |
|---|---|---|
| 80 ms | 164 ms | 3.4 ms |
| then 1 ms | 84 ms | 2.2 ms |
| then every clock right | 40 ms | none |

**The cost.** The borrower may vouch for up to a message's delay too much, for a moment. It takes other wrong clocks to make a majority with it.
