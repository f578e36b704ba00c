# 3805. Founders of two releases

**Who found it.** [1550](1550-a-format-without-a-name.md) had reasoned it, and a review of the journal listed it.

**How it showed.** In the simulator, in two ways. Founders of the earlier release exited, since the cluster was in format 9.

1. A founder of this release joined first.
2. A folder from an interrupted founding had format 9 and no name. It joined two founders in format 8, and then told them its format.

**The mend.**

1. A founder's Join names the newest format that all the founders which it has heard have.
2. A nameless folder takes no part with founders that lack its format, and takes no name from a cluster in an earlier one. Its log says to empty it.

A founder of the earlier release that starts after the founding still exits, with its folder good. Nobody could know of it.

**The tests.** `sim.TestFoundersOfTwoReleasesBeginInAFormatThatAllHave` and `TestAFolderFromAnInterruptedFoundingStopsNoFounderOfAnEarlierRelease`.

**The cost.** Such a cluster must be activated later, and `status` says so.
