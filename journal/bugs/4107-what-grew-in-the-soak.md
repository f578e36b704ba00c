# 4107. What grew in the soak

**Found by** the soak, which failed twice because an edge's memory and goroutines had grown ([2060](../2060-the-fault-suite-on-the-rebuilt-store.md#the-edge-grew-in-the-soak)).

**The trace.** An hour of the soak ran on 5ceacb95, with a profile of the edge every three minutes. It had three cores of a crowded host, and not calm ones.

| minute | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 |
|---|---|---|---|---|---|---|---|---|---|
| live heap, sampled, MB | 7.6 | 6.6 | 7.6 | 14.5 | 7.6 | 6.1 | 8.2 | 8.3 | 7.7 |
| resident, without the program, MB | 46 | 51 | 53 | 86 | 49 | 50 | 48 | 53 | 50 |
| goroutines | 33 | 33 | 40 | 57 | 57 | 58 | 58 | 58 | 58 |

**No leak shows** in 36 million requests. The collector lets the heap reach five times what is live, so a backlog on a slow host moves the resident size by tens of megabytes, and it comes back.
The goroutines were spare coroutines. They were bounded by the connections, but stayed at the height of the worst burst.

**The mend.** A spare ends if none of 16,384 servers in a row has needed it. **The test** is `poll.TestSparesLastAsLongAsBurstsNeedThem`. **The cost** is not measured: a rare burst makes its coroutines anew.

That hour passed without the mend, since its worst burst came early. No answer was wrong, and 0.9% of the requests were refused. The soak has not run with the mend.
