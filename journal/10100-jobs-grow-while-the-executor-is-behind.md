# 10100. Jobs grow while the executor is behind

**Problem.** Each turn of the loop made a job, however many the worker already had. A job has a cost of its own, and only a large one can be divided among threads.

**Decision.** Once a machine has run any command in a lane, and while the worker has two jobs, the next stays with the loop until it is full. That is at 256 commands, or at 1,024 while most commands of the latest large job ran in lanes.
**By itself it gains 0 to 6% of the peak, which is within the noise. So it is kept only where lanes need it.**

## Measured

These are single runs of `accounts`, in pairs. The first two have five replicas and four edges on 32 AMD cores, a fifth of the keys, and 7 s at 330,000 a second. The others have three and two on 18 cores of a busy Intel host, a tenth of the keys, and 6 s at 300,000.

| one thread | peak before, thousands | after | missed before, % | after | most that the host withheld, % |
|---|---|---|---|---|---|
| AMD | 349 | 347 | 26 | 13 | 2.7 |
| AMD | 381 | 404 | 10.8 | 7.6 | 0.2 |
| Intel | 293 | 346 | 21 | 19 | 7.1 before, 0.7 after, at the peak |
| Intel | 348 | 371 | 16 | 4.7 | 1.2 |

With lanes on four threads, jobs of 1,024 peaked at 553,000 where those of 256 reached 400,000. But the host withheld 7.8% of that run, and it had fewer of Go's threads. On the Intel host the same step gave 464,000 and 546,000, with other changes too.
So the larger job was never timed cleanly alone. What was counted is that waking three helpers takes 40 to 50 µs: 0.2 µs for each command of a job of 260, and 0.07 in one of 600. At the peak the mean job has about 600.

## Other ways

- **Large jobs for everything.** A job of 1,024 whole calls on keys takes 7 ms, and its first reply waits for its last. They gain nothing from it, so they keep 256.
- **Add to a job that the worker has, until it begins.** That never leaves the worker idle, but needs a lock between the two threads. Not built: if the worker does idle, the backlog fills the job, and a full one goes at once.
- **One job with the worker, and not two.** Once, on the Intel host: 458,000 against 506,000. The worker waits for the loop between jobs.

## A test that goes by its seed

With this change `TestAFailoverOnSlowDisksLeavesNoBacklog` had 98.5% in time, where it asks for 99%. We suspected the job that is held back.
It is not that: with other seeds, the test fails in 8 of 29 with the change, and in 6 of 28 without. The change only shifts the simulator's random numbers.
The late commands are those of the 100 ms before the kill, which pay for the election's syncs too, and take up to 5.8 of the longest where four are allowed. None that comes later is late.

At first every machine's jobs grew. This failure made us look again at how little that gains, and confine it to lanes. The test has none, so it has its old numbers back and passes, unchanged. **It will still fail for about one in four of the changes that shift them.**
