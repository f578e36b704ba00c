# Followers

## The problem

A cluster could not survive its region, and had nothing from which a change of members or a split could start.
All three need a process that has the whole state and no vote, and that the voters never wait for.

## How a follower gets the history

| option | why not, or why |
|---|---|
| Send it live traffic, as to a learner | Not built. Every voter would send it every batch and acceptance, and it would need a place in the arrays and bit sets that are indexed by id. It would still need catch-up for every gap. |
| Ask a voter for each stretch of settled history | Not built. Each stretch costs a round trip, and the lag doubles. |
| **A stream of catch-up that never ends** | The stream already had credit, compression and a change of donor. It needed one flag, so that it neither hands over to live traffic nor times out while idle. |

So a follower reads one voter's durable log, and a voter's loop pays only for one small answer to each follower every 10 ms.
It prefers a voter that is not the coordinator, and leaves one that has stopped serving or has been silent for 100 ms.

## Where it lives

A second kind of node would have repeated the replay, the cuts, the back-pressure and the transfer. Flags would have gone into twenty files.
Instead `replica.Node` is now a `holding`, which keeps a copy of the state, and a `role`. The fetcher's view of its peers became the interface `donors`.

The follower's `paxos.Node` is the ordinary one. It is never ticked and is given no frames, so it never takes an incarnation, and only learns.
That is not what keeps it from voting, though. A voter gives a follower's links a seat and not an id, and parses nothing from a seat but reports and requests.

Still mixed: `barriers` both cuts and proposes, the `applier` holds a follower's empty `flights`, and `paxos.Node` owns the base as well as the ballots. A change of members must part the last.

## The lag

Comparing stamps would rely on two clocks, and an idle cluster stamps only once a second. So the follower notes when it asked, by its own steady clock, and the base in the answer.
Its lag is the age of the newest question whose base it has reached. That includes a round trip, and goes on growing when it hears nobody.

Five voters with TLS and two followers on one machine of 32 AMD cores, `norrland` at 300,000 commands a second straight to the voters, five million keys, three runs of 25 s.
A proxy adds 40 ms each way. It has no loss and no TCP window to fill, so a real link is harder.

| | no followers | two followers |
|---|---|---|
| lag p50, p99, worst | | 0.091, 0.101, 0.109 s |
| an empty follower is ready, under that load, after | | 9.6 to 9.8 s |
| clients' p50, ms | 6.27, 5.63, 5.89 | 6.14, 6.14, 6.27 |
| clients' p99, ms | 18.4, 12.8, 13.1 | 17.9, 16.4, 16.4 |
| the machine's processor time | 493 s | 598 s |

The second column includes a transfer and the checkpoint that confirms it, and the followers share the voters' cores and disk. So it is an upper bound on their cost, and does not show that there is none.

With one follower, in three runs of 10 s at the same rate, the worst lag was 0.103 s with all 20 million keys, and 0.134 s with `metered` on five million.

## What went wrong

- **A follower of a brand new cluster refused it as format 7** (one simulated seed in 2,000). Founders can take their cluster's name from a peer before they know its format. Only a member's word counts now.
- **At first a follower believed any voter with the right name.** If all voters were put back to old disks and went on, it would have fetched their state over the only copy of what they had forgotten. Bulletins now carry the terms, and it stops and keeps its folder. It cannot tell once the voters have forgotten the term in which its base ends, after 256 elections.
- **Its lag read zero while it loaded a fetched state,** since there is no Node then. The time at which it was last current now outlives the Node.
- **One seed failed for a reason that seems not to be the followers'** (1316 of `-followers`, at 389b3ba8), and that is still open. Two processes ran with one voter's id through a long storm, and one stopped with "a very old copy", where the simulator expects only "superseded". Probably the other had taken the id on through more terms than the simulator's histories remember. Later changes have dealt the seeds anew.

## What a follower can make the voters do

It is ready only with a digest that most voters share, and a quiet cluster may take no checkpoint for hours. So it may ask for one.
The coordinator grants that only two seconds after the last such merge has ended. Its digest is never evidence against a voter's.
A follower that fetches the state shares a donor's half core with any voter that does so at the same time.
Giving voters strict priority was rejected: a voter that never catches up is just the one that a follower should be able to replace.
