# 3800. init beside voters that are down

**Who found it.** An independent check of the mends of changed voters.

**How it showed.** The first voter of a grown cluster got a new disk, `init --if-empty` and a second's head start. It served an empty store for good, and refused the calls of the voters that had the keys.

**The cause.** [3205](3205-the-first-voter-was-told-to-init.md) let callers stop a lone founder only until it had founded.

**The mend.** They now stop it for as long as it has had no other voters. It may have answered by then, so it keeps its folder and leaves `forked`, as at any second history.
A lone replica that was restored from a backup is spared, unless the callers' cluster came from the same file: replacing a cluster is what a restore is for.

**What no program can mend.** Take two runs in which `init` and `serve` are given one address, on an empty disk, and nothing calls.
In one it is a new cluster, which must serve (P35). In the other the rest of a grown cluster is down. The flags, the disk and the network are the same, so it serves in both until a voter calls.

**The test.** `sim.TestAFirstVoterThatIsFoundedAgainStopsWhenTheOthersReturn`.

**The cost.** A new lone cluster at the address of an old voter stops if another of those voters starts. The two cases look alike, and stopping is the safer side.
