# What was stranded came from the future

**How it showed.** By asking what could undo [a concession](471-a-lag-was-made-up-by-a-jump.md), and then in the simulator. After a minute's stop, three right clocks found the time, and
two were cut off at once. The third went on with two slow ones, from the agreed clock. When the first two returned, a barrier that one had stamped
was chosen, and time jumped by the minute. A `TH.ONCE` that was stranded with it was dated after its id's end, and charged again.

**The cause.** Stamps were given out that were far beyond the agreed clock, to which a later majority may go back.

**The mend.** A barrier's stamp counts only in the era in which it was proposed, as its format already did. And a replica that finds the time after a start or an outage, two
seconds or more beyond the agreed clock, has a barrier agreed before it proposes commands. A majority that concedes waits for longer than that, with its floors running.

**Test.** `sim.TestWhatWasStrandedBeforeALagEndsNothing`, with two planted bugs in `clocks.patch`.

**The cost.** After such a stop, the first commands wait for a coordinator and one barrier. A barrier is a few bytes longer, and earlier ones are read as before. Speed was not measured.
