# 5102: A rewind went past the books in silence

Books keep four periods, so a rewind can bring round one that they have forgotten ([4003](4003-books-dropped-the-periods-that-were-about-to-return.md) has the proof that no bounded books can know).

**Mend.** `restore` and `promote` list each key that has a full set of periods, all of which begin after the new time. They write nothing until they are given `--repeat-periods`.
A key whose fourth period was its first is listed too, since its books look the same. Books that had gone altogether, after 32 idle days or 768 short periods, are in no backup and cannot be listed.

**Tests.** `TestBooksTellOfEachPeriodThatTheyMayLack`, `TestARewindStopsAtBooksThatDoNotReachSoFar`.
