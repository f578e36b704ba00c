# 4104. A frame over the limit

**Found by** an independent reading of the journal: the transport panicked on a frame of over 64 MiB, and nothing showed that every sender is bounded.

**It has not shown.** A frame is all that one turn has for one peer. Answers to repeated fetches of batches are bounded. Answers to other repeated requests are bounded only by how many repeats a stalled link can hold.

**The mend.** Such a frame is logged and dropped. Every protocol here allows for lost frames, and a heap of repeats does not come twice.

**The test.** `peer.TestAFrameThatIsTooLargeIsLostAndHarmsNoOther`, which panics without it. **The cost.** None.

## `TestCloseFlushes`

It failed once on a very busy host, and in none of its runs in 24 loaded processes since. By reading, a stall of the process for 200 ms used up the time in which `Close` waits for the last frames.
That time is now counted in sleeps, as a link's silence is. The cause is not proved.
