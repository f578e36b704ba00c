# 4407. A fork of a few milliseconds, again

The proof of [3219](3219-a-fork-of-a-few-milliseconds.md) covers only one of its two tests.

## A replica that has only voted

In any program, one of three replicas is the first to sync anything of a command. Call it A, and let it then lose its power. Take two runs.

1. B and C are a majority, so they answer the command (P35). Their disks are then put back to before it.
2. B and C lose their power before they have synced anything of it. Nobody was answered.

In both, B and C start again and go on. All disks and messages are then the same, and in the second A must rejoin with no operator (P38). So it does in the first.

So this is an assumption.

## The replica that answered

No such proof holds, so a mend was built. That replica logs a note of each answer, and syncs it before it replies. It stops if a barrier leaves out a noted command.
`sim.TestADiskThatHasJustAnsweredWhatCopiesLack` then passed. These are simulated means of 20 additions, with five replicas, links of 0.2 ms and syncs of up to 2 ms:

| | without | with |
|---|---|---|
| no fault | 2.0 ms | 3.5 ms |
| the answering replica's disk stalls for half a second | 1.8 ms | `UNKNOWN` after 0.4 s, which is the simulator's limit |

It was not kept. One stalled disk then fails commands that a connected majority has chosen, against P35. And the command is undone all the same: only the evidence is saved, on one disk.
The attempt also lacked a check for a replica that fetches a state, and so never sees that barrier. This half stays a known issue.
