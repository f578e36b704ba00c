# 1320. Claims on a share

**The problem.** A command was stranded at one replica. Another restarted, so had never heard of it, and filled the share. The command then landed, and the tenant had 1.15 of its share.
Entries [620](bugs/620-a-replica-that-was-cut-off-passed-a-share.md), [904](bugs/904-a-share-in-the-first-moment-of-a-fault.md) and [945](bugs/945-a-replica-that-lagged-saw-room-that-was-gone.md) each closed one such case with one more estimate from the beacons.
None could close the kind: what a proposer knew of the others was in its memory alone, and went by its own clock.

## Options

| option | against it |
|---|---|
| Let the machine refuse, with every write of a tenant conflicting on it | The ledger counts what is not swept yet, so it differs between replicas. And each tenant becomes one hot key. |
| Deal out a fifth of what is left at each barrier | No command could take more than a fifth, and a tenant at one replica would get a fifth a second. Barriers on demand let one tenant slow all. |
| A claim is a budget, which commands use up | Most commands that *may* make a key do not: 100,000 `TH.TAKE`s a second would use 9 MB of it a second. A release must be ordered behind all that it paid for, so every command would conflict with it. |
| Keep claims in memory, and let a restarted replica wait until those that it missed have ended | With one peer down, no tenant gets a new key there for six seconds after each restart. |
| **A claim is a window: a cap on what is unsettled** | Chosen. Nothing is used up, so steady traffic changes no claim. |

The last is the argument of [entry 65](65-a-lowered-bound-and-unseen-commands.md) for the store's bound, with a cap that can change. `internal/state/claim/doc.go` has it.

## What the first plan had, and did not need

- **Claims that conflict on the tenant, and that the machine grants or refuses.** A claim that does not fit is harmless, since the check at admission counts it. So one list for each proposer is enough, which the machine
  stores and never reads. Among claims for waiting commands the oldest comes first, and the others claim less of their own accord.
- **A rule in the machine that a Join ends claims.** The new process finds its old list in the state, and replaces it like any other.
- **A base number in each release,** so that a reader which has learned it by the fast path waits. Two lists in a row do the same through their conflict, for one more round trip.

## What it lacked

**Keys that exist.** A tenant at its limit must go on working, so such commands took no room. But the keys can be deleted or expire while the command is stranded, and the room be filled. That is a whole share more for each replica, in format 7 too.

| option | against it |
|---|---|
| Count them against the window | At the limit that is the standing part: five keys for a share of 64 KiB. A long `MSET` could never run. |
| Keep freed room for five seconds | A restarted replica does not know what was freed before its snapshot. |
| Send them through a runner, whose commit checks its keys | Hot keys then race between replicas. |
| **The command names what it relies on, and does nothing if that has gone** | Chosen. It costs every replica a second lookup, and makes a blind add a write. It is used only when there is no room to count the command in full. |

## The store's bound has no such hole

Each lane's unsettled commands have a fixed cap, every command counts at its worst whether its keys exist or not, and the bound keeps all the caps aside. A restarted replica proposes nothing before its Join has closed its old lane.
That is a window which never changes. Commands on existing keys pass no check in a full store, but they only bring back keys that some checked command had room for, beside all the caps.

## The model

`spec/claims.pml` has ten weakened rules, each with a counterexample. Its first run broke with no rule weakened: a proposer learned a restarted peer's empty list by the fast path, without the old lane's commands. That was the model's fault, since a Join is a barrier.
Two proposers that both claim up to two units did not finish in 34 million states, so the runs are smaller. `claim.TestNoScheduleTakesATenantBeyondItsCeiling` draws the same steps at random for the real code, with up to five.

## The checks

The simulator now requires every tenant to be within its ceiling at every barrier. With that check turned on for format 7, 4 of 40 seeds of `simulate -claims` failed, at 1.08 to 1.14 of the share.
Its first failure in format 8 was the trial's own: it sent commands before the replicas had counted their first tenants.

Random schedules never caught either rule for lowering a claim, and four seeds of the simulator did not catch a proposer that ignores the others' claims when it admits. It still gives way to them when it plans, which hides the bug
outside a race. Each has a test that is aimed at it.

## The cost

Half of the margin is now the standing parts, so values that grow and renewals have a thirty-second of a share beyond it, where they had a sixteenth. A burst beyond the window waits for one classic round trip,
where a large command waited 250 ms, and a pipeline got `TRYAGAIN` from a fifth of what was left. A replica with any claim proposes a list once a second, of 10 bytes and about 12 for each tenant.

A command leaves its window only when it is settled, so without a coordinator a tenant makes no more new keys than its windows hold. Admitting took the same time as before, within the noise of a crowded machine.

For five seconds after the activation, a proposer still keeps the room that format 7 would keep for silent peers. Commands that were admitted before it have only format 7's guarantee.
