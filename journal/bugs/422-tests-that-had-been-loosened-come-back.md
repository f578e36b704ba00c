# Tests that had been loosened come back

## How it showed

[Entry 132](../132-changed-tests-and-a-clock-that-moved.md) let seven tests stay looser, because they had failed on a crowded host. Four limited each wait and no longer their whole length, so a steady slowdown passed. That same loosening had once hidden a livelock. Three excused refusals by a bare majority, and one cause of such refusals had been a real bug. Three more tests could hardly fail, and one failed by chance.

## The cause, and the mend

| test | what was wrong | now |
|---|---|---|
| The seven | They shared the host with eight packages of clusters under the race detector. The tests were loosened, where the crowd should have gone. | They are as they were. `scripts/test` runs them afterwards, one at a time, still with the race detector. The longest took 30 s of its 90, at a load of 100 on 32 cores. |
| `-kind roomy` of the fault suite | All attacks came from one user. The flood of sessions used up its room for ten minutes, so every attack after it was refused whole, and the round passed. | Each attack has its own user, and the round fails if none of an attack's commands ran. That check failed three rounds of three before the users were added, and none after. The skipped numbers now run 108,779 commands. |
| `TestThePartsFitInsideTheBounds` | It took its sum from the code that it tested. | It adds the parts up itself. It fails if the plan leaves the front ends out. |
| `TestLongRepliesThatAreNeverReadStayInsideTheBound` | It sent no script without keys, which was a way past the bound. | It sends them too. |
| `TestReplicasThatDisagreeGiveWrongAnswers` | After a stall as long as its half second, the generator sent all its requests at once. None then followed an answer, so no answer was stale. | Its loop is closed, and ends by a count. Under repeated stalls it failed 10 of 320 runs before, and none of 160 after. |
| A round on a host whose calendar is stepped | It failed with wrong answers, and took hours to explain. | It still fails, and says by how much the host's clocks parted. |

Ten tests of `client`, `envoy` and `resp` have real timeouts of 200 ms to 2 s. Each was run 100 times with its process stopped for 1.1 s at an early moment, and none failed. `resp` counts a stall by its sweeps, so a pause of the whole process counts once. They stay as they are.

## What it cost

About a minute of `make test`.
