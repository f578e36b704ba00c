# 4503. A pause refused a pipeline of long values

[3084](3084-a-pause-refuses-a-pipeline-of-long-values.md) says who found it, and has the cause: a delayed acknowledgement stops one write for about 40 ms.

**The mend.** A long backlog was sent at once if it came within 50 ms. That is what 500 short commands always had.

**On real processes,** nine shapes of pipeline from 10 KB to 2 MB were written to an edge that was paused for 2 s, three times each. Before the mend 6 of the 27 had refusals, and after it none.

**The test** is `admit.TestOneWriteThatWaitedForAnAcknowledgementIsDeep`. The model's storms pass unchanged.

**The cost.** A gateway that sends over 650 KB a second on one connection, and is far behind from its start, is now taken for a loader.
