# Exhaustive models, and the holes found by attack

**Problem.** Entry 02's checks were random schedules over the voting rules. Elections and rejoining had been checked only by hand, and a hand review had already broken the first draft in ten places.

**Choice.** Three small Spin models that each finish, not one of the whole protocol. `spec/README.md` has the sizes: 25 runs hold, the largest with 10 million states, and 34 weakened rules each give a counterexample, entry 02's eleven among them. No hole was found in voting, barriers or classic ballots. Both safety holes were in how incarnations get their numbers.

**What made five replicas fit.**

| the voting model | two commands and a checkpoint | two and a restart (`REREAD=0`) |
|---|---|---|
| sorted replicas, streams kept whole | stopped after 100 s | stopped after 100 s |
| also forgetting placed commands, and ending once the watched one is placed | 67,307 states, 5 s | 2.3 million, under a minute |

Without `REREAD=0` the restart also holds (2,340,033 states), but takes 17 minutes, so `make spec` leaves it out. Two commands with two restarts did not finish in 400 s even on three replicas, nor five replicas with three ballots, three extensions and a restart in 14 minutes.

## Holes in the design

1. **A reservation can be forgotten, like a promise.** A grants r the number i and is wiped. A's successor recovers from B, C and D. Only then does B grant i. So r has two grants and one replica remembers; when r is wiped in turn, A, C and D give it a *lower* number, whose JOIN does not supersede r's promises. Merging the granters' vectors, which we had thought enough, does not help. Found by hand, confirmed by the model (`SUPERSEDED_GRANT_COUNTED`). *Mended:* a grant does not count once its maker is seen to have a successor.
2. **A replaced process can outbid its replacement.** The old machine is starting and asks for 3. Its replacement, on an empty disk, reserves 1. The old one then gets two grants, and may vote from its old disk under the higher number. Found by the model, on its first run; we had not suspected it. *Mended:* a number carries a tag of its disk, and a disk is marked when it finds that another has reserved one since it last voted (`REPLACED_DISK_UNMARKED`).
3. **"Fewer than three others are voting" is the wrong test** for voting from disk. Three may vote and be unable to reach each other, or one may have a hung disk, while the starting replica would complete a healthy majority. *Mended:* it also votes when they stay without a coordinator, and a replica whose disk is stuck stops calling itself a voter.

Applying an extension never changes the accepted ballot, which sets a trap: an acceptor that reports (ballot, base + tail) claims a history it never accepted (`ACCEPTED_CLAIMS_BASE`). The code reports only what it really accepted.

## Faults found by reading the code

None lost an acknowledgement or diverged. All are mended, except as said.

- A replica that can hear but not send, with one batch of its own in flight, never trimmed its stream, and kept every batch in memory.
- The limit on a capture's old values only hurried the capture. A slow snapshot disk could break the memory bound.
- One peer that was ahead and could not serve its history kept all the others from standing for election.
- The sparse history index could point before the oldest file, so that nobody could serve what follows the newest snapshot.
- A replica with a full log waited for a checkpoint that a quiet cluster would never take.
- A transfer retried the same rotten snapshot for ever.
- The check that nothing is applied outside a cover ran after lanes were closed, and so missed the case that JOINs risk.
- A wiped replica's predecessor could leave a higher number on one peer, which made the successor's grants look superseded. See below.

## Attacking the mend for hole 2

**It could mark a good disk.** A replica starts twice while one peer hears it, and is wiped. That peer now holds a higher count than the successor gets, from another disk. With two replicas down, the successor's next start was marked and the majority stalled (story `stray-and-mark`). The same stray made others ignore its grants (`stray-and-grant`). Both stories failed before the mend.

We had planned to have granters merge the asker's reservations. We dropped that unbuilt: it does nothing for the mark, and a replaced process would sign its grants with its successor's number. Nor can an asker with two peers tell a stray from a real successor. So the stray must not arise: **a count is raised only once two others hold the last**, as any successor then hears of it. A start after a start that came to nothing costs one more round trip.

Four more were found by reading, and none has been seen to do harm in a run. The first three have a test on one replica:

- A mark was announced before it was durable. Peers then let the disk outbid its replacement, and a power cut would have left it trusted with the evidence gone.
- Merging reservations took the larger of two with one count, so a restarting peer could forget that it had granted the replacement.
- Hole 1 was still open for a granter that was itself starting: its successor can win the very count that it was asking for, and so not look newer. That takes four restarts, and the model stops at three.
- The disk's tag left 12 random bits, so a rolled-back disk had one chance in 4,096 of taking a forgotten life's name. A marked disk now asks again. The chance remains for a rollback that nobody can detect.

**Still open.** When two processes run with one id and the one with the higher number is stopped before it joins, that number stays. The other's grants are ignored until it restarts, and it is then marked. Nobody can tell this from a real succession, so the runbook counts it as a lost disk.

## Wrong guesses

- We took a candidate's fresh extension for a safety rule. Without it, three replicas and three ballots still hold (3.1 million states): it is there for progress.
- Raising the promise when applying an extension matters only once a disk is wiped. Without wipes, the model holds without it.
- We argued that a coordinator which always hears whole streams loses nothing, since an unheard vote could be cast later. That is false for votes made durable before a restart. We knew because `WIPED_STREAM_COUNTED` *passed* on five replicas. Those streams are now cut anywhere.
- Two other weakenings passed at first because the model was too small for them: a window of clean commands needs three commands to fail, and raising the accepted ballot needs four extensions and a second ballot that chooses the same extension again.
- One counterexample was the model's own: a process that had handed its disk on came back to life.
