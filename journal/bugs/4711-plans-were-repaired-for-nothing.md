# 4711. Plans were repaired for nothing

**Found by** an independent check of 44bbd228, which caused it. While one edge changed a plan 16 times a second, the others warned of different plans, and levelled them all, up to 13 times in 25 s.

**Cause.** So that other changes would not put a repair off, any unbroken run of differences counted, though none of them lasted.

**Mend.** A repair is due when the same difference is seen again two seconds later, whatever other differences came between.

**Test.** `TestChangesOnTheirWayNeitherCauseARepairOfPlansNorPutOneOff`. **Cost.** None.
