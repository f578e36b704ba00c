# 1045. The planted bugs filled the disk

**How it showed.** Found by CI. Near the end of `make mutants`, 27 of 741 trials failed, most with "no space left on device" from the compiler. The same commit had passed on a disk with more room.
One trial, which starts real replicas, was running when the disk filled, and timed out.

**The cause.** Each planted bug has Go compile the changed package and all that import it, about 30 MB. Go keeps that in the user's build cache for five days, though nothing will ask for it again.
So a run left 22 GB behind, and every new planted bug added to that.

**The mend.** A run compiles the sound product once, into a cache of its own. Each bug gets a copy of that, made of links, which is deleted when its trial ends (`mutants/cache.go`).
So the room that a run needs follows the number of cores, and not the number of bugs, and it leaves nothing behind.

**The test.** `mutants.TestAPlantedBugLeavesNothingCompiledBehind`. Without the mend, one bug in a module of three files left 867 files in the user's cache.

**The cost.** Every run compiles the standard library and the dependencies afresh, and a second run is no quicker than the first. The store is unchanged.
