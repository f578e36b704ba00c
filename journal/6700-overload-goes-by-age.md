# 6700. Overload goes by the age of the queue

**The problem.** After a freeze of 0.8 s at 70% of the capacity, the cluster served every try too late and refused none. A verdict needed a backlog that kept growing. But retries are bounded, repeats are cheap and long queues make large batches, so the backlog stayed level, just above the callers' timeout.

**The roofline.** A storm at 85% leaves 15% to work a backlog off, so one of 0.8 s takes over five seconds unless it is refused. Refused, it is gone in one sweep. So all the time that a storm lasts is the time to notice it, plus what is in flight.
By age alone, a storm looks like a swell of half as much again for its first 150 ms. That is the floor for callers who name no deadline.

## What decides

The mean age at which a user's commands leave, summed over the time for which it is over 20 ms. The hard part is not to refuse after a hiccup, when the age is just as great.

| how a hiccup is told from a storm | result |
|---|---|
| Not at all: three intervals with nothing fresh | It refuses after every stall. An earlier trial of it did worse than the old rules in three of four runs with a frozen coordinator. |
| Lost time, by the best rate, is excused, and fades | In the model, 16 of 36 sudden loads were refused, and callers that hang up kept the queue young for good: 0 answers in time. |
| The same by the usual rate, fading faster if the cluster is faster than usual ([code](../experiments/storms/excuses-by-rate.go.txt)) | Passed the model. With real processes it stayed in a storm for seven seconds: replies come in clumps, so half of all intervals looked like lost time, and each new best rate like growing credit. |
| **Lost time is excused only while the user asks for under 1.5 times the usual** | Chosen. It rests on what callers do, and not on a noisy rate. |

What each part gains by itself. Each is a planted bug, and the named test fails without it.

| part | without it |
|---|---|
| Missed deadlines and hang-ups count as 200 ms | Callers with 20 ms keep the queue under 20 ms. 500 that dial again got 941 answers in a second, of 20,000. |
| Retries void the excuse | A level storm at a third of the capacity outlasts two seconds. |
| A relapse needs no new debt | Each overload is followed by a sixth of a second of late answers. |
| A verdict needs 1,024 waiting | 100 callers who wait, at a cluster that does 400 a second, had 5,246 commands refused. |
| The backlog's foreseen age counts half, once the cluster is known to be full | The first second of a storm has 67 to 69% in time, in the simulator, and not over 70%. |

## The simulator

Five uneven replicas of 10,000 a second, behind two edges. Callers try three times. There are 18 storms: all frozen, the coordinator frozen, or a surge; at 33 and 85%; with 20, 100 and 250 ms.

| | old rules | new |
|---|---|---|
| storms that end within 2 s | 13 of 18 | 18 |
| in time within 25 ms, at four edges under three times the capacity | 11 a second | over 8,500 |
| a freeze at 70% with no retries | nothing refused | the same |

## Real processes

Three replicas on two cores and an edge on one, with 100 gateways that give up after 100 ms. After a freeze of 0.8 s at 20,000 requests a second, the next second had 93% in time, against 18% by the old rules. At 16,000 on a noisier day the old rules never recovered. These are single runs.

Six of the storms of `make storms` were played once each on a calm machine, at 85% of a capacity that had been measured while it was noisy, and so is too low. Five ended: gateways, a crowd at an edge and at the replicas, and two of Redis pools.
The one of HTTP pools did not. Nor did two over gRPC, in an earlier run on the noisy host. Refusing those uses up the edge, which no rule of the queue can mend.

## Wrong guesses

- The least age in an interval, as in CoDel, does not work with turns. One light connection is always fresh.
- An overload that lasts until the refusals stop never ends for callers who wait and ask again at once. So it ends by the clock, and a relapse is cheap.
- The first runs with real processes were spoiled by my own tracing, which formatted every reply.

## The queue's cost

It holds each submission as one run, and only counts its commands. `BenchmarkPassing` lends, takes and answers: 10 ns a command in runs of 256, 17 in runs of 16, and 150 for a lone one, on a busy machine. It was about 1,000.
A command's date used to be corrected by rewriting it. Now the run carries the exact time of arrival.
