# 3205. The first voter of a grown cluster was told to run init

**Who found it.** An independent check of changes of members.

**How it showed.** One voter was grown to three, and then got a new disk. It exited with "run init first". After that it served an empty store at a voter's address.

**The cause.** Its flags named no other voter, and it believed them before it had listened.

**The mend.** A blank replica whose flags name nobody else listens for two seconds, and joins the voters that call it. Its error names both causes.
A lone folder from `init` listens for 0.3 s before it founds a cluster, and exits if it is called as a voter of another.

One that has founded its cluster is not stopped by a later caller. That may be what is left of a cluster which it has replaced.

**The test.** `sim.TestTheFirstVoterOfAGrownClusterIsRefilled` and `TestTheFirstVoterOfAGrownClusterDoesNotFoundAnother`.

**The cost.** A lone replica's very first start takes 0.3 s longer. One that has not been formatted says so after two seconds.
