# 4804. Two attempts at books that forget

Both were built and run, and neither was kept.

**Room for every move to shorter periods.** [4201](bugs/4201-books-keep-more-moves-to-shorter-periods.md) left a list that overflows at about ten. Each move that still matters lies at least twice as far back as the next, so 42 places hold any.
With those, 20 and 30 moves carried exactly what was due. But the largest books grew from 229 to 1,149 bytes, and a spend counts for that whatever it meets.

| spends in one transaction | counted before | with 42 places |
|---|---|---|
| 1 | 589 | 1,509 |
| 100 | 42,780 | 134,780 |
| 1,024 | 440,148 | 1,382,228 |

So a lane would take a third of the spends, and small bounds would refuse transactions that version 0.2 ran (P72). The last row also passes `MostAddedBytes`, on which the lanes rely.
A mend must send a spend that meets large books another way, as one that meets a long value is sent to a runner. `TestBooksRememberManyMovesToShorterPeriods` is still expected to fail.

**More periods for a rewind.** Books kept as many closed periods as fit in their largest size, and not three. With large figures a rewind over five days was then right, and one over six was not.
A key's books took 71 bytes more after a month, and listed periods that should have gone. So that only moves the limit, and [4003](bugs/4003-books-dropped-the-periods-that-were-about-to-return.md) shows why any bound on the disk leaves one.
