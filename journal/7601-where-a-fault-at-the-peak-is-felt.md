# 7601. Where a fault at the peak is felt

**Problem.** With `metered` at 350,000 a second, a fault may make 10 ms of traffic late, which is 0.1% of ten seconds. [6404](6404-a-coordinator-that-fails-under-load.md) and [6502](6502-faults-at-seventy-percent.md) had met that only in models.

**Roofline.** At 70% of the peak, a wait that passes the deadline by *t* makes *t* / 0.3 of traffic late. With a usual wait of 5 ms, everything may stand still for 18.

**Method.** [experiments/peak-faults](../experiments/peak-faults) strikes five replicas behind four edges, on one 32-core machine with a tenth of the keys. Its patch notes each late request, long turn, long sync and election.
Two designs ran in turn, three times each, before any of the changes below. The host withheld cores from the first run, which is left out: it had 5 s of late traffic. A cell is the ms of traffic that were late in the second after each event.

| | a coordinator may be silent for 8 ms, or longer after noise | for 4 ms, always, and it speaks every 2 |
|---|---|---|
| no fault | 5, 0 | 0, 0, 0 |
| the coordinator is frozen | 7, 0, 6, 6 | 1, 0, 0, 0, 17, 0 |
| it is killed | 1, 3 | 0, 21, 0 |
| it runs for 10 ms in every 30 | 3, 0 | **385**, 0, 0 |
| it is stopped in good order | 23, 0 | 0, 2, 0 |
| one replica starts again | **24, 32, 8, 19** | **67, 134**, 5, 7, 10, 6 |
| two are killed | **150, 217** | **88, 245, 118** |
| the next second, with both down | 0, 0 | 0, 0, 0 |
| both start again | **110, 263** | **215, 241, 64** |
| elections in 37 s, of which up to six were forced | 7, 7 | 21, 18, 28 |

**Our guess was wrong:** we expected to need a quicker takeover. A lost coordinator already meets the aim, and 4 ms only makes more elections, so 8 stays. Nor can a closed connection help much, since a machine that fails closes none.

**The elections with no fault** in these runs nearly all followed the rule of silence, beside a loop that had stood still for 5 to 16 ms. Most were won 3 to 5 ms later. They end a stall, as [2110](2110-rarer-elections-cost-more.md) found, and are no defect.

## What was changed

| what the trace showed | the change | its gain alone |
|---|---|---|
| After two kills every loop stalled for 10 ms, at about 340, 430 and 530 ms. That is the ratio by which `append` grows a slice, and the frames for a dead peer were one slice. A new process was then sent all of it. | The queue is a list of blocks of 1 MiB, and only one waits for a peer that has hung up. | **Not measured** |
| One executor stands still for 20 to 38 ms, while its replica answers pings. The hedge left after 2.5 times the suspicion, which is about 20 ms. | It leaves after 1.25 times. | In the model, five such stalls made 9.3 ms late, with 1.5% more copies. At 1.5 times it is 0.7 ms and 1.2%, and at 1.25 none and 0.8%. |
| Once, the election came 108 ms after the coordinator was lost. | A lower id has a head start of 4 ms, and not 50. | In the simulator, with an heir that hears nothing, 142 ms of late traffic became 6.6. We do not know that this was the real case. |

**The runs after these changes were lost.** The host withheld a seventh to a quarter of the cores' time, and nearly every request was late, with a fault or without. So the rows for two replicas down and for restarts stand as missed, until `run.py kill:c stop two:c` has run on a calm machine.
The same runs were to time a kill after an overload (33 ms in the simulator), an outage of 40 s, cores of their own for replicas, and no turns for a bare majority.

## What was left

- **Three replicas after an overload.** A replica that keeps losing ground outgrows any queue, so either the others slow down, or service waits for it after a failure. [4408](4408-slowing-down-for-a-laggard.md) timed the first. To slow down only in an overload, and by a third at most, was not built.
- **Commands that commute.** The episode `no-coordinator` sleeps for one second after a start or a thaw, and barriers come one second apart. So it aims at a barrier by accident, and after one wait it aims at the next. By reading, that explains three freezes of five. The wait itself [remains](bugs/700-an-addition-waited-for-a-frozen-coordinator.md).
- **A load that outlasts the peers' changes.** To update the keys from whole images would cost as much as the load. It needs changes to be fetched during the load.
