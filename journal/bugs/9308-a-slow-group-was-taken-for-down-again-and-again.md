# A slow group was taken for down again and again

**Who found it.** An independent check of clients' histories saw it once, and one that followed up leads showed it.

**How it showed.** The round trip to one group jumped to 0.8 s. For 20 s nearly all of a lone caller's requests for it got `UNKNOWN` or `TRYAGAIN`, though the group answered each within a second.

**The cause.** A group is down once it has been silent for 0.4 s and for eight of its mean round trips. The mean learns only from replies that somebody waits for, by a sixteenth of a capped sample. The router gave up all but its probes, so it learnt from one small step a second.

**The mend.** The router times its probes. After a slow one it sends another at once, and goes on while they stay slow. A group may be silent for twice the shorter of the last two, up to 4 s.
To believe one late reply, as was proposed, would have let any stall of three seconds make the next outage hold up shared connections for six.

**The result.** The last request fails 1.5 s after the jump, and 5 of 33 do, against 20.5 s and 58 of 68. Those first ones cannot be spared: until a probe is answered, a slow group looks like a dead one.

**Tests.** `route.TestAGroupWhoseRoundTripJumpsIsSoonWaitedFor`, which fails without the mend, and `TestAStallDoesNotLengthenTheWaitInTheNext`.
