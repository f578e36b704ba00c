# 3510: Times that a restore left behind

**Found by** an independent check of the operator's tools.

| after a restore that moved the time | cause | mend |
|---|---|---|
| A key's refusals raised no event for as long as the rewind. | The times inside the feed stayed in the future. | `events.MoveTimes`. |
| A close gave nothing back to its window. After a move by a whole number of periods it gave back others' use. | A draw's time moved with its hold, and the window's end did not. | `Shift` gives both the same end. In format 9 a draw from before a rewind also outlasts the grant that puts the window back on the calendar. |
| A period's allowance was granted twice, and the books listed it twice. | The books opened an empty period without looking among the closed ones. | In format 9 they resume it. A rewind no longer shortens the life of the books either. |

**Kinds of draw.** A hold's record of format 8 has only a hash of its limits' kinds. `Shift` tells a bucket's draw by its rate, and a window's by a time that is later than every write.
A window's draw that is followed by one of 17 to 20 quadrillion would be taken for a bucket's. Such a record has nothing more to go by.

**Another design for the books** was to have `restore` move the periods that lie ahead to just before the new time. It needs no new format. But tomorrow's allowance would then be granted again tomorrow, and
a row that had been invoiced would come back under another date.

**What remains.** Books keep four periods. A key that spent in four or more while the time was ahead has forgotten today's.

**Tests.** `TestAShiftedStateRefundsAsBefore`, `TestACloseAfterAShiftRefundsNothingToALaterWindow`, `TestAPeriodThatComesRoundAgainHasOneAllowanceAndOneRow`, and for the feed `TestAShiftedStateLoadsAndHasNoOldTime`.

**Cost.** A look at up to three closed periods when one begins. Not measured.
