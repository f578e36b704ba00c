# 3230. What follows from a seat

**The problem.** A start derived its settings from the flags, and a change of voters patched some of them by hand. So a replica that had come to its seat differed from one that had started there.
Independent checks found five such differences on real processes: [3201](bugs/3201-a-grown-cluster-trusted-an-old-disk.md), [3203](bugs/3203-a-shrunk-voter-did-not-remake-its-folder.md), [3204](bugs/3204-a-shrunk-voter-synced-once.md),
[3205](bugs/3205-the-first-voter-was-told-to-init.md) and [3210](bugs/3210-a-new-disk-after-a-shrink-stopped.md). Reading found a sixth: the protocol kept the cap on lanes that the flags had given it, which is up to seven times too high.

**The decision.**

1. `replica.Duties` is one value, computed from the seat and the bounds in `take`. Nothing else writes those settings. Parts read them at each use, other goroutines through an atomic pointer, and the log's worker gets its part with each write.
2. Trust passes a Stop, or goes into a marker, only as evidence: a marker, an operator's word, or the replica's own Join. That nobody doubts a disk is no evidence, since nobody ever doubts a lone one.
3. The flags speak for the first epoch only in a folder that was formatted during it. Any other folder allows for seven voters there.
4. A blank replica chooses a cluster before it takes a roster, and then hears no other.

**Other ways.**

- Open the folder again at every Stop. That makes a change and a start the same by construction. But a load takes seconds on a large store, and a change is promised to fail no command. It was not built.
- Store the first epoch's size in the roster, for 3. That needs a format, and does nothing for clusters that have changed already.

**A wrong guess.** For 2 it seemed enough to pass no trust during a replay. But a lone voter also wrote a fresh marker for a disk of which it knew nothing, and a kill would have turned that into evidence.

**What was left.** The transport's queues are sized from the flags. It already divides them by the size of each link's circle, in the same way after a change as after a start.
