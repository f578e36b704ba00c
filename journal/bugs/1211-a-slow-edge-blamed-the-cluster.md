# 1211. A slow edge blamed the cluster

**How it showed.** An edge shared its one core with ten busy loops, and the cluster was sound. In a flood it failed the calls that it shed, and real Envoy admitted up to a third of the requests under a limit of 0.
Found by a tester, on real processes. It still repeated after [1047](1047-a-lull-looked-like-an-outage.md), in two runs of two.

**The cause.** A wait for the cluster was measured from before the question was written until the moment at which a call was shed. Any 250 ms in which the edge did not get to write, or to read, passed for the cluster's silence.

**The mend.** The edge's loop touches its sockets between turns. So a wait now begins with the turn after the question, and counts only up to the turn before the latest one.
A pause between those two is fair evidence: the question was out, and afterwards no reply was found. While a wait is undecided, the loop takes a turn every 25 ms.

**The tests.** `edge.TestTimeInWhichAnEdgeDidNotRunIsNoOutage`, with two planted bugs. `edge.TestAnEdgeTellsALullFromAnOutage` now lets real time pass, since a wait no longer grows by being asked about a later time.
With the tester's flood the edge failed no call in four runs. In one of them, beside a compiler, Envoy admitted 476 requests whose calls the edge had counted as `OVER_LIMIT`, presumably too late. That Envoy may give up is a known issue.

**The cost.** A real outage is noticed two or three turns later. With three replicas killed, or all five frozen, the first shed call failed after 0.31 s. A starved edge takes longer by its own pauses, and refuses meanwhile.

**What is left.** A link that has become costly is served beside the loop. If that goroutine alone is kept waiting for 250 ms while the loop turns, the cluster is still blamed. That was read in the code, and not seen.
