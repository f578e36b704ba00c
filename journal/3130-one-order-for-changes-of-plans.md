# 3130. One order for changes of plans

**The problem.** Each group has a copy of every plan. A change went to each by itself, with no version, and nothing compared the copies.
So they came apart by [two changes at once](bugs/3105-two-changes-of-a-plan-left-the-groups-apart.md), by an interrupted change, and by [a restore](bugs/3106-a-restored-group-spent-by-an-old-plan.md).

**The options.** Only the last was built. The others fail on paper.

| | why not |
|---|---|
| The edge dates a change, and groups keep the latest. | An edge with a slow clock has its acknowledged change ignored. |
| The edge reads all versions, and writes one more to all. | A Go client's late copy through another edge gets a new version, and undoes a later change. |
| Group 0 gives the version in its reply. | Edges of 0.2 would hand that reply to their clients. And a restored group 0 with a slow clock gives versions that the others ignore. |
| Level, run the command in group 0, level again. | Chosen. |

To level a plan is to read every copy, and to give the highest to the groups that lack it. That is safe at any time, so a change, a repair and a first use all share it.
Group 0 runs the client's command unchanged, under the client's number, and so orders changes and notices retries. Its version is one more than the last, and at least its time.
The first levelling makes that the highest in the store, whatever the clocks say. A change that went straight to a replica, or through an edge of 0.2, gets a version too, and a repair spreads the highest.

**Deletions** leave a record of about a hundred bytes in each group, for good. Without it, any old backup would bring the plan back everywhere. A cluster that is no group leaves none.

**Copies from format 8** have no version. If those differ, nobody can tell which is right, and a guess could spread the older one. `status` reports them, and an admin sets the plan again.

**Finding differences.** Plans lie among all other records, so to list them walks the table. Each machine therefore keeps a sum of their hashes, which goes with pongs.
After any change those differ until the next pings, so an edge repairs only a difference that has stayed the same for two seconds.

**The standing check** is `simulate -plans`. Admins change a plan two at a time and forget ids while the store splits, through edges that start and stall at random.
Every look at the plan must agree with the order of acknowledgements, and all groups must end alike. Its first runs ended with different plans, and passed once the stores were larger than the simulator's usual 32 KiB.
Its seed 1129 found a mistake in this design: a change that was sent while a first split was planned still went on to the child as a command, outside the order.
It fails with the old spreading of changes put back, and with [3104](bugs/3104-a-stalled-edge-lost-a-plan-in-a-first-split.md) put back.
Seed 1179 ended with different plans too. Its long run had used up a child's room for sessions, so that refused the repair. Copies now need no session.
Listings, flushes and lists of voters are decided in `edge`, which does I/O, so the simulator does not run them.
