# Attacking the start

**Problem.** The rules for reserving an incarnation had grown past their model, which lets a process ask for any number. And entry 33's rule of doubt had been argued by hand, just after a rule argued by hand had failed.

**Choice.** A fourth model, `reservations.pml`, that follows `reserve.go` rule by rule, and a rolled-back disk in the voting and ballot models. The suite went from 59 runs to 106. Five faults came of this and of a long campaign. Each has a test that failed before its mend, and a planted bug.

## Two divergences

**1. A wiped replica granted a count to the disk that had lost it.** A replica's old disk asks for count 2, and one peer hears. Its replacement wins 2 from the other three. One of those is wiped, and hears of the old disk's request first. Entry 26's rule, to keep the first of two with one count, now keeps the wrong one. So two peers stand by the old disk, which is not marked and makes a majority with them.

Found by hand while writing the model, which confirmed it. The story `replaced-disk-and-hearsay` lost an acknowledged command and panicked on two histories.

| of two lives with one count, keep | the model |
|---|---|
| the larger, as before entry 26 | a counterexample |
| the first heard, as after it | a counterexample |
| **neither: the count is void** | holds |

A void count belongs to no disk, so it marks any disk that has not voted under it, and every other asker moves on to the next.

**2. One member more is not enough for `first`.** Doubt makes a quorum safe from what an old disk has *lost*. But the disk also *has* something: the clean votes of an earlier life, which a later life was free to contradict. With one other vote they put a command first, ahead of one that was chosen fast and answered. Found by hand, and confirmed by the model and by the story `strict-start-and-clean-vote`. The life in between must lack the old vote, so it takes a second restore, or a copy with unsynced writes in it.

Asking for three clean votes when one is in doubt fails the other way: after a power cut all are in doubt, and two may be all that is left of a fast quorum. So a doubted vote is not clean if it is from before the last placed Join. For that a coordinator must know where its era began. A replica that started from a snapshot had only guessed, which is safe for a learner and not here, so a cover taken between barriers now records it.

## Two smaller holes

- **A replaced disk could count on from its replacement's Join.** If a peer's log brought that Join before any answer brought the reservation, the disk stayed trusted and asked for the next count. Hearsay then erased the evidence. The Join now marks it. Suspected by hand, and confirmed by the model.
- **A count rose on the word of a holder that had since been wiped.** This is entry 26's first hole again, in the rule that we had added to mend its second. It leaves a stray count, which marks a good disk. The model found it, with four restarts. Holders are now checked as grants are.

## A hang

Seed 3119655 restarted its seven replicas about a hundred times in all, too quickly for any to vote. Each start was named and spread its Join, which no checkpoint can free until a later one is chosen. The 32 KiB logs filled for good. This was a limit that we had documented, at millions of starts for a default log, but there was no need to reach it so: a Join is now proposed only once somebody votes. The limit remains for starts that fail while somebody does.

## What held

Doubt in promises, acceptances and `rest`; not repeating an acceptance below the promise; three grants for a strict start. Each breaks when weakened. After the first four mends, 10,000 seeds were run with two in three strict, more rivals and wipes, and four sound replicas required to answer. They rolled back 2,187 disks unseen, and none failed.

## What failed

- With rival disks the new model did not finish in 100 s, and did not find its counterexample either. Limiting the counts did: one count shows divergence 1 in three seconds.
- A rollback across a Join does not finish on five replicas in five minutes, so divergence 2 is modelled on three and played on five.
- The first story for divergence 2 passed on the broken code. It applied two additions in the wrong order, and their sum hid that.
- The story for divergence 1 needs the old disk's tag to be the larger, and stopped catching its planted bug when an unrelated change dealt the tags anew. The planted bug now also takes that luck away.

## Still open

A disk that was rolled back unseen across a start could draw that start's name again, once in 4,096 times. A strict start now hears from three others before it draws; without the flag, the chance remains if no peer remembers that start voting. A strict replica that has just installed a snapshot reserves with two grants, and a rollback of one granter together with a wipe of that replica is not modelled.
