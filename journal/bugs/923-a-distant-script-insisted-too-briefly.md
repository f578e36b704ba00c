# 923. A distant script insisted too briefly

**How it showed.** Where a round trip took over about 80 ms, additions to a hot key starved a script on it, however long their own deadlines were.
Found by a review of the code ([184](184-plain-writes-starved-a-script-on-a-hot-key.md)). In the simulator the script got `TRYAGAIN` at 200 and 600 ms, with deadlines of 20 s.

**The cause.** A commit could ask the writers to wait for at most 250 ms, which was over before the next run could land.

**The mend.** That limit is now at least eight times [the distance](921-a-coordinator-was-blamed-for-the-distance.md). A slow script still cannot raise it.
The commit's byte had five values to spare, which now stand for half a second to eight. An earlier build reads those as about 250 ms, and no result depends on them, so the format stays.

**The test.** `sim.TestAScriptGetsItsTurnOnAHotKeyFromAfar`. Its planted bug is in `progress.patch`.

**The cost.** With round trips of over 31 ms, a hot key's writers can wait longer for a script than they did. They still wait for at most a quarter of their deadline.

## What cannot both hold

Two known issues remain: hurried writers can starve a script, and a script can slow the writers. A script that may write runs on a copy, and its commit needs the key unchanged
for the run and a round trip. Writes that come in that time must wait, or be refused, or else make it run again. Each choice was built, and run against the tests in `replica/yielding_test.go`:

| a write waits for | the script | the writers |
|---|---|---|
| nothing | gets `TRYAGAIN`, even beside patient writers | are not slowed |
| a quarter of its deadline, as now | is starved by deadlines of 2 ms | take three times as long |
| half | runs beside those, and is starved by deadlines of 1 ms | take three times as long |
| all of it | not reached | get `TRYAGAIN` |

So the share only moves the line. A quarter stays, since it leaves a write most of its deadline for the work itself. Running scripts inside the state machine would end the starving,
but [every key's commands would then wait](../90-where-scripts-run.md) for a slow script.
