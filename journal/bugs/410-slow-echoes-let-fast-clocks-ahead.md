# Slow echoes let fast clocks ahead

**How it showed.** In the fault suite's "two fast clocks". Two clocks of five were an hour fast, and served with one right one. The other two
replicas started, and a command was dated 60 ms after its reply had arrived. With those two stalled for 300 ms, the lead was 300 ms.
Keys, holds and ids could end that much early, though [a minority must not put time ahead](137-a-minority-of-clocks-ended-keys.md).

**The cause.** A replica moved its calendar as little as put it in the majority's bracket, so a fast one landed on the top. That is ahead of
true time by as long as a beacon took to be read. With two fast clocks it is set by the slowest of the three right peers,
and one that has just started has sent only slow echoes.

**The mend** is in `clock.Stamp` and `ceiling.go`.

- A calendar beyond the top counts for nothing. The stamp is then what a majority vouches for, which is never ahead.
- A clock that is only 300 ms fast would be inside so wide a bracket. So a replica keeps the lowest top that it has seen, running on 1% fast.
  It gives that up when a majority is past it, as after a spell among slow clocks.

**What is left.** A clock that is fast by less than the quickest recent delay passes for right, and leads by its own error. So does one that races, or
that approaches a jump, until it has gained that delay. A replica sees the same with a right clock and slow messages from its peers.
Believing no calendar would put every right replica behind by that delay, with no clock wrong.

**Tests.** `clock.TestPeersThatStartSlowlyLetNoFastClockAhead`, `TestAFastClockBehindSlowLinksErrsBehind` and `TestARightClockIsBelievedAgain`, with three planted bugs
in `clocks.patch`. Four older tests expected a fast clock's stamps to lead by exactly a delay, and now expect them to lag by exactly one.
The simulator allowed any stamp a lead of a second. While only a minority has been wrong, it now allows 5 ms beyond what the cases above excuse.

**The cost.** A fast replica's stamps lag by the quickest recent delay from its peers, as a slow one's do, so what it creates ends
that much sooner after the reply. No format changes. Speed was not measured.
