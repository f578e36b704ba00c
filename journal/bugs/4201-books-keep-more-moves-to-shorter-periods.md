# 4201. Books keep more moves to shorter periods

**Found by** an independent reading, in [3612](3612-three-moves-to-shorter-periods.md). After three such moves a key got 10 of its allowance, where 99 were due.

**Cause.** The books had two places, and joined all later moves in the second.

**Mend.** In format 9 the moves are a list, written as differences. It takes the room that the closed periods leave of their largest size, so no bound of room changes.
With figures of 100,000 that holds over nine moves. If it overflows, the two neighbours whose joining errs least are joined. That errs not at all if the later one drew as much.

**What stays.** About ten moves, each to periods of half the length and with less use, still overflow it. Fewer do if the figures run to trillions.
A list that could never overflow would take 600 bytes. Every spend would count for that in a lane, and large transactions that version 0.2 ran would get `OOM` in small bounds.

**Tests.** `TestBooksRememberEachMoveToShorterPeriods`, and `TestBooksRememberManyMovesToShorterPeriods`, whose second half is expected to fail.

**Cost.** Books without such a move have the same size. The time was not measured.
