# 926. A cold start needed every link

**How it showed.** All five replicas rebooted on sound disks, and two could not reach each other. None served. Found by a tester, on real processes.

**The cause.** A replica that has rebooted needs an answer from every peer for its incarnation, and took only those that came directly.
So the two never voted, and every quorum of the other three [needs them](../842-which-starts-must-wait.md).

**The mend.** A strict start that finds too few voters sends its request to each peer that it cannot reach by a **detour**: every other replica passes the frame on unchanged (`replica/detour.go`).
The answer comes back the same way. A peer whose disk is empty, damaged or old says that instead, or the asker would wait for it.

**Why it is safe.** No rule for counting has changed, and package `rejoin` is untouched.

- A detour carries the peer's own frame, with its own name, history and incarnation, and the receiver checks those as it does any frame's. So any run with detours is also a run without them, in which that link was slow and lost everything else. The models in `spec/` let any process ask any other, and needed no change.
- A replica may excuse a peer as lost only on a word that was said [since its own start](450-two-old-disks-undid-a-debit.md). A third replica could hold a frame for longer than that, and on a broken link nothing would correct it. So the asker draws a ticket, and takes no answer that lacks it.
- A detour does not make its sender count as connected. Nobody then expects votes or history from it.

**The tests.** `sim.TestAColdStartServesThoughLinksAreBroken` has three, five and seven replicas, and empty and old disks. `TestALostDiskIsNotBelievedOnAWordFromBeforeTheStart` undoes a command if the ticket is ignored.
Both have planted bugs in `starting.patch`. The fault suite has "crash everything, and a link breaks". Every strict seed now ends with a cold start in which links are broken, and a connected majority must answer if one of it reaches everybody. Links also break in a quarter of the starts that tempt old disks.
That showed two mistakes in the first version: a replica with no folder answered in a format that nobody reads, and one that had not rebooted asked nobody, although the others needed its vote.

At first the seeds also asked a replica to answer whose peers reached nobody else. One in 870 did not: all had joined, but they had to [concede time](823-a-machine-that-stayed-up-was-outvoted-on-the-time.md), and only one that hears a majority does. That is no connected majority, so nothing is promised there.

**The attack.** A tester, on real processes, found that a folder from `init` at one end of the broken link still kept the cluster down. Its beacons count as the word that it is lost, but it ignored a detour
that bore a name which it lacked. It now answers as an empty one does. `TestAColdStartServesThoughAFounderIsCutOffFromOne` shows it, and the seeds draw such folders.

**The cost.** The peers' wire version is 16. Such a start takes up to two election timeouts longer than one with all its links. While a start waits, it sends a few small frames in each election timeout.

**What is left.** The coordinator needs every vote, so some replica with a sound disk must reach all the others. That is a [known issue](../../docs/known-issues.md), which `TestAColdStartServesThoughNobodyReachesAll` shows.
Passing on all traffic would mend it. That was not tried: elections, catch-up and the clocks all go by who is connected and how far away.

The same tester found that a very old disk with two broken links never learns that it is old: that takes a majority's beacons. Counting detours as such would change the defence against copies that ran elsewhere, and was not tried.
It has since been [mended in another way](1112-a-very-old-disk-held-up-a-cold-start.md).
