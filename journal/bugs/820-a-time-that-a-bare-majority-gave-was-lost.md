# A time that a bare majority gave was lost

**How it showed.** Found by an attack on the mend of [423](423-a-time-was-found-and-lost-again.md), with a test of package `clock`. A replica with a right clock found the time
from two peers. One of them came back on a new disk before the replica's next beacon, and its stamp went back by an hour, to the agreed clock. No key was seen to end early by it.

**The cause.** That mend kept the time only in the floor, and only if the machine had none as late. But a floor is one voice of the three that a stamp needs.
What keeps stamps from going back is the last time that was reached, and that was first set at the next beacon.

**The mend.** It is set at the moment when the time is found.

**Test.** `clock.TestATimeThatABareMajorityGaveIsKeptToo` fails without that. The bug is planted in `clocks.patch`. The test of 423 now also requires that time runs on.

**The cost.** None.
