# Small jumps were followed

**How it showed.** In an attack on [the mend for jumps](241-every-clock-jumped-forward.md). Every clock was stepped by 900 ms, and
3.9 s passed in three. Keys ended that much early, and further steps added up. The guarantee says "to within 1%", and
a time service steps a clock for as little as an eighth of a second.

**The cause.** Only a jump of over a second was held back, to allow for a pause between the readings of the two clocks.

**The mend.** The threshold is gone. A calendar is believed up to the cluster's time anyway, and that runs on by the steady clock through any such pause.
A second is now only the least jump that is logged.

**Test.** `beacon.TestSmallJumpsOfEveryClockDoNotAddUp`. The planted bug is in `clocks.patch`.

**The cost.** A small jump that was right takes a hundred times its size to be absorbed. Speed was not measured.
