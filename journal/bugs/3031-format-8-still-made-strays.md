# 3031. Format 8 still made strays

**Found by** an independent check of the mends.

**How it showed.** Until format 9 was activated, a `SET` between two holds still left a live and a loaded machine different. A checkpoint and a crash then undid ten acknowledged debits.

**Cause.** The meaning of a logged `SET` cannot change, and it takes no step of time.

**Mend.** In format 8 a proposer puts a `WATCH` of the keys just before each command with a `SET`. That takes the step, changes no value, and means the same to 0.2. A later stamp would not do, since a key's time can be ahead of it.
A replica of 0.2 still makes strays, and so does a command that is too large to have a step beside it, from about 32 KB.

**Test.** `sim.TestInFormat8AHoldThatASetDropsInOneBatchStaysDropped`.

**Cost.** Until the activation, each `SET` of a number is two commands in the log. That halved the goodput of a simulated storm of them.
So only a store that has a plan pays it. A proposer that has yet to apply the store's first plan adds no step.
