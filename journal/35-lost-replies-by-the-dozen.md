# Deciding histories with many lost replies

**Problem.** On the simulator's seed 423469 the checker's search gave up, which is not a pass. Sixteen replies in a row were lost on one counter, and the search tried their subsets one at a time. Hot buckets and windows with lost replies had [defeated it](28-checking-from-outside.md) too. The seeds, the workloads and the two million steps of patience had to stay as they were.

All that follows only leaves choices out. Every command placed still goes through the unchanged model, so a mistake here could fail a right history, but not pass a wrong one.

## One counter

| | steps on seed 423469 |
|---|---|
| before | gave up |
| stop when no subset sum reaches the balance that the due command saw | 391,477 |
| **lost commands go in sorted runs, begun only if some subset sum reaches a balance that anybody saw** | 2,970 |

The last row includes twins, below, and a shorter walk through the dead ends. Our first guess left out the case in which the due command is a blind add. It saw nothing, so every subset was tried in front of it.

To test the verdicts, one reply of that history was given each of 423 values. A separate program, which only lists sums, found 377 of them possible. The checker passed exactly those, and called the other 46 wrong.

## Hot limiters

Lost commands with the same words are interchangeable, so they now run in the order of their calls. What is left to find is how many ran.

We recorded a fault round of 66 faults with 200 skewed buckets and 200 windows, and no limit on what a connection may owe. It lost few replies, so we also erased some. The hottest key has 27,273 commands. Undecided, of 24 keys that include the 12 hottest:

| replies lost on the hottest key | before | after | most steps after |
|---|---|---|---|
| 40, as recorded | 1 | 0 | 230,168 |
| 1,417: 5% at random | 5 | 0 | 398,775 |
| 5,774: one second in every 4.7 | 10 | 0 | 401,028 |
| 8,253: 30% at random | not run | 0 | 1,327,550 |
| 17,725: three seconds in every 4.7 | not run | 0 | 1,194,438 |

That is one record, and the last rows are near the limit. The fault suite still spreads its limiters.

## Joined keys

We thought that this was the end of it. But in 60,000 seeds the simulator's other keys, which have expiry, holds and `TH.ALL`, now gave the hardest history, at 30,189 steps. To see what a million seeds might bring, we took 68 of the harder histories and erased seven neighbouring replies from each, in 30 ways. The search gave up on 12 of the 2,040.

A bad choice on one key showed only much later, and every choice on the other keys was tried before the search got back to it. Jumping back to the last move on the keys in trouble would not help, we judged without building it: one lost `TH.ALL` puts all its keys in trouble for ever. Instead, a second search keeps a view of each key alone, and drops a move after which that key has no future. It decides all 12. Run first, it needed at most 18,462 steps on the 41 hardest. It stays second, because it is trusted only to find an order, and not to say that there is none.

## As strict as before

With `go test ./internal/check -run Agree -seeds 3000`, in a form that both spoilt and nudged each history, the verdicts matched Porcupine's on 66,000 small histories of counters, 21,973 of them wrong. They matched a brute force over the model on 6,000 of limiters, 2,745 of them wrong. Five of the eleven kinds of counter history lose 40% of their replies or more.

## Still open

Hot `TH.ALL`s. The same round had them on 4,000 skewed keys: 171,434 commands, of which 235 were lost, which the old search decides too. With 894, 1,946 or 3,501 lost it stays undecided, views or not, and now takes longer to say so.
