# 4401. A first voter's new disk gave up waiting

**Who found it.** The simulator, at `-members` seeds 7003422, 7003888 and 7003948.

**How it showed.** One voter was grown to three. All stopped, and the first came back on a new disk, with its old flags, before the others. It exited after two seconds, against P38 and P44.

**The cause.** [3205](3205-the-first-voter-was-told-to-init.md) let it listen only for so long, in order to tell a new user to run `init`.

**The mend.** It logs that advice and waits, as an empty folder with more peers always has.
A lone folder that is damaged still ends its process if nobody calls. That is its own disk failing.

**The test.** `sim.TestANewDiskOfTheFirstVoterWaitsForTheOthers`. The three seeds draw other runs by now.

**The cost.** `serve` with one peer and no `init` no longer exits. It stays unready.
