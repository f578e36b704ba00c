# 1191. An early command of a pipeline waits behind later ones

**How it showed.** Found by a tester, on real processes. In the outside check's `loaders`, on cores that four clusters shared, pipelines got 9 to 15 replies and then none for ten seconds. With three other clusters on the same four cores, we got the same timeout at both edges, later in their pipelines.

**The cause** is slowness, which a flaw turns into silence. A connection takes in up to 8,192 commands. One that shares a key with an earlier one waits in the gate, and the rest go to the backend's queue. When it is released, it joins the end of that queue. Replies go in order, so the client sees nothing until all the later commands have been sent.

| 20,000 commands through an edge, 150 ms between replicas | longest silence | commands applied in it |
|---|---|---|
| the check's skewed keys | 4.7 s, before reply 18 | 7,004 |
| no key twice | 1.1 s | 2,453 |

It cannot starve for ever, since no more is read until the oldest is answered. But a silence lasts as long as the cluster needs for 8,192 commands, and a few round trips. That is ten seconds at about 800 a second, and the edges that timed out had been getting about 400. The first failure was in a build from before the latest changes to the queue.

With less competition for the cores, edges served a pipeline at 8,000 to 20,000 a second, and one whole run of the episode held. But replicas served theirs at only 600 to 2,500 a second on that busy machine, which leaves the check little to spare. The commands waited in the replica's queue. We suspect its tight credit, and did not confirm that.

**Not mended, and not tried.** Released commands could go to the front of their source's queue. But a replica's gate lets a write out as soon as those before it are queued, and relies on the queue for their order. A command on two keys could then overtake a write of one of them. The queue also judges deadlines by its first command. A wrong order would be worse than a late reply.

**The test.** `resp.TestALoadersRepliesKeepComingWhileItsCommandsRun` joins a real pipeline to a real queue, and is expected to fail: 62 round trips of 64 give no reply. With no key used twice, each gives some. The outside check is unchanged.
