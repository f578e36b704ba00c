# 920. Replicas a second apart could not connect

**How it showed.** Over a round trip of more than a second, replicas could open no connection. Those that were open served only up to three seconds.
Found by a review of the code ([293](293-what-was-left-about-laggards-and-restarts.md)), and shown by the simulator.

**The causes.** Each layer had a fixed wait that suits one region.

- A call had one second to connect and two for its handshake, and a link was closed after 1.2 s of silence, before the caller's first bytes could come.
- An echo of over three seconds did not count as a reading of a peer's clock, and a command was given up after three.
- A barrier that followed another within a round trip was late, agreed on no time, and so called for the next.
- Slow echoes made a right calendar look fast. Stamps then lagged by a message's delay, and keys ended that much early once the links were quick again.
- Elections were [cut short](921-a-coordinator-was-blamed-for-the-distance.md).

**The mend.** Short calls stay, since they get through a healed network soonest. After one has timed out, a patient call runs beside them. A link may be silent for a round trip longer.
The waits for outcomes and barriers allow for the measured round trip. A calendar that was believed stays so. A replica whose stamps might be over a second old takes no commands.

**The tests.** `peer.TestADistantPeerIsReached` uses real sockets and TLS. `sim.TestADistantMajorityAnswersAndOutlivesItsCoordinator`, `TestAnEmptyReplicaCatchesUpFromAfar`,
`TestAKeyThatIsMadeOverSlowLinksLastsWhenTheyHeal` and `TestReplicasThatAreOverASecondApart` cover the rest. The planted bugs are in `clocks.patch` and `progress.patch`.

**A second bug.** At first a listener was patient only while it lacked a link. Three real processes behind delays of 1.4 s then took over 100 s to found a cluster: each had the links that it had
dialled, and so closed the others' calls just before their last message came. Now it is always patient. `peer.TestDistantPeersThatCallEachOtherKeepTheirLinks` shows it.

**The cost.** A peer that is silent gets one more call at a time on each route. A stranger at the peer port keeps its place for 22 s, where it had two, unless somebody else needs it.
Over a round trip of one to three seconds, a replica whose clock is wrong now refuses commands, where it stamped them late. Over slow links, a clock that is fast by less than a message's delay is believed in the end.

**What is left.** Nothing tells a right calendar from one that is fast by a message's delay. So beyond two seconds, a replica that starts comes to believe its own at only 1%, and waits meanwhile.
And some limit must exist, or a silent peer could never be given up: it is ten seconds, which is half of the longest wait of an edge. `sim.TestReplicasThatAreManySecondsApart` is expected to fail.
