# 261. Every connection could keep a reply that nobody paid for

**How it showed.** 3,000 connections pipelined `GET`s of a string of 48 KB to an edge, and read nothing. The
edge, whose buffers are 256 MiB, grew to 847 MiB.

**The cause.** A connection may always run one command, so that it never waits for another. Its reply was
counted, but nothing limited the sum, and stuck connections were closed only a second or two later. RESP can
also spell a reply at five times the room that was set aside for it.

**The mend.** What a connection holds of replies beyond its user's buffers, and beyond its own 16 KiB, must be
taken from a reserve of a quarter of the buffers. A connection that finds none is closed at once. The same
attack now peaks at 564 MiB, about half of which is garbage that awaits Go's collector; 50 such connections
reach 525.

**The test.** `resp.TestManyConnectionsCannotEachKeepALongReply`.

**The cost.** When a user's slow readers have used up both, one of its sound connections is closed too if its
socket cannot take a long reply at once. Its unanswered commands are then unknown. Speed was not measured.

**The attack.** Somebody who did not write the mend had 100 sound clients pipeline reads of 48 KB at the least `--max-memory`, on
loopback, some after a pause. None was closed. The reserve was outside the plan ([362](362-the-reserve-for-replies-was-outside-the-bound.md)).
