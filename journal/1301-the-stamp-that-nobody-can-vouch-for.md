# The stamp that nobody can vouch for

A late command that may have been answered must keep its stamp, and one that was not should get a later time
([1300](1300-the-vote-is-the-question-for-the-time.md)). Its proposer knows which. This is the case in which it cannot be asked.

## The proof

Replica A proposes a key with an end. A and B vote clean, and C finds the batch late. A crashes and starts again, and D and E
are silent. A, B and C are a majority, so they must go on, and must place the command, since it has two clean votes.

1. Nobody was frozen. The batch reached D and E at once, and C late. A had four clean votes and answered, with a reply that may
   depend on the time, such as what is left of a window. The command must keep its stamp, or that reply is contradicted.
2. A and B had been frozen together, and the stamp is old by the whole freeze. The batch reached C at once, and D and E never.
   Nobody answered. The command should run later, or its key ends early.

A, B and C have the same disks and hear the same messages in both. A frozen machine cannot tell that it was, and A answers without
writing that down, since that would be a second sync. So one of the two goes wrong. We keep the stamp: the other choice undoes an
answer, and this one shortens the life of a write whose client never heard of it.

To decide it, a proposer would have to log or send something before each answer, which is the round trip that was removed.
`spec/check one stamps WEAKEN=NO_EXCUSE` prints such a run. A disk that is unverified after a reboot counts as silent here,
since it may have forgotten a clean vote.

## A wider case, which is not proved impossible

It has since been mended ([1620](1620-closing-old-stamps.md)).

The coordinator falls back on the stamp whenever the proposer is gone and the votes leave the question open. That includes a batch
that was merely held up, while D, E and C placed a read that missed it. There the history does hold evidence: three replicas had
passed the stamp without two clean votes, so the command cannot have been chosen fast.

We do not use it. Each voter's tolerance follows its own distance, so an extension's time does not show what its voters would still
have called clean. They would have to promise a limit in their votes, extensions would have to carry the limit that three had
passed, and the cover would have to keep it through a restart. Agreement would then rest on that, and not on the clean bits alone.
So this part is a known issue, and not an assumption.

In 2,000 random seeds, 12 commands ran at a stamp that was too old in this way. Of the five that were read, all followed a power cut
or a rollback of disks, and three of those had only three disks left. The simulator's oracle excuses exactly the batches for which
a coordinator logged that it kept a late stamp.
