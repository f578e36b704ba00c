# A `TH.FORGET` passed its try in a split

**How it showed.** A connection pipelines `TH.ONCE id INCR a`, `TH.FORGET id`, and the first again, while a split gives `a` to a child. The replies were 1, 0, 1 in place of 1, 1, 2: the second charge was taken for a repeat.

**The cause.** The try now goes straight, so the gate no longer holds the `TH.FORGET` back, and the order is the router's to keep. That made commands wait whose key had changed owners, but an id has none.
So a `TH.FORGET` reached the child in two ways while the try was still being handed back: at once if it came after the news of the split, and otherwise as soon as the parent had run it.

**The mend.** A command for every group waits for a crossing whenever the map has changed. The copy for a new child goes the way of the commands that are handed back, behind them.

**Tests.** `route.TestAnIDIsForgottenBehindItsTryThatIsHandedBack`, with a planted bug for each way in `chains.patch`.

**Who found it.** A new reader of `crossing.go`.
