# 3304. A paused process missed a partition

**Who found it.** An independent check of the known issues.

**How it showed.** A gateway's link to an edge was cut for 40 s while the edge was under `SIGSTOP`. The gateway closed its call through another edge. TCP then delivered the first try, and the edge woke and charged it again.

**The cause.** The process ends a connection whose client has been silent for ten seconds, but only while it runs. The try came in one packet, so it was dated by that packet, and looked new.

**The mend.** The loop already knows when it last saw each socket empty. If input came over ten seconds after that, it is dated at that look. Whatever has an id or a hold is then refused as held up.
Ending every connection after a pause would have raced with their readers, and cost all gateways a new login.

**That was half of it.** An independent check of the mend woke the edge after the link had healed, but before the client's next retransmission, and was charged twice.
So a look that is over ten seconds late also ends each connection that has had to resend replies meanwhile. The kernel's keepalive ends the idle ones by itself.
A cut leaves no trace on a connection whose client had no room for its replies. Ending those too cut off a client that was only slow, as the same check showed. Their next input is dated from the pause's start instead.

**The tests.** `poll.TestWhatComesAtTheEndOfALongPauseIsDatedFromItsStart` and `poll.TestACutThatHealedInAPauseEndsItsConnection`.

**The cost.** Such commands from the last five seconds of a long pause get `TRYAGAIN`, as the earlier ones did already. A machine that is frozen with its clocks was not tried.
