# A minority of clocks ended keys

**How it showed.** Two clocks of five were two hours fast, and the cluster restarted. A key with an hour
to live was gone, and time stayed ahead. One wrong clock at a time did the same if each such machine
was then switched off, and so did one clock that ran 8% fast while two replicas were down.

**The cause.** Time was the median of the clocks that a replica had *ever* heard. Among three, two are a
majority. And a silent peer's reading ran on for ever, by the listener's own steady clock.
`TestOneRacingMachineDoesNotHurryTime` missed that: its floors were an hour ahead, and hid the calendars.

**The mend** is in `internal/clock`.

- Time is the latest that a majority of all machines vouch for. A reading counts for a second after the beacon that it echoes.
- A machine vouches by its calendar or its floor, and a floor is slow only while most calendars are behind it.
  So a slow calendar costs nothing while its process runs, even in a bare majority.
- An echo that contradicts an earlier reading replaces it at once. Otherwise three clocks that were wrong in turn, within two seconds, would add up.
- A replica without a fresh majority proposes no commands, since its stamps stand still.
- A replica that starts waits two seconds if the silent clocks could change the time by 250 ms. If the
  cluster has no agreed clock, it waits until they cannot: nothing else limits how far back a slow clock would put it.
- A replica that starts with its calendar behind the agreed clock is one of the wrong minority, so the rest of
  its majority includes a right one. It takes its floor from them. Without that, a rolling restart of three
  replicas with two slow clocks lost up to a second each time, which a check under load found. The argument fails in a cluster
  whose time is already ahead of right clocks: there, two fast ones that start together with a third can take it further.

**What cannot be mended.** Three replicas start after a stop, and two are down. Their clocks show T, T and
T − 1 h, and the agreed clock is T − 1 h too. Either the stop took an hour and one clock is slow, or it took
no time and two are fast. The three see the same in both. Choosing T would end an hour of keys for good in
the second case, and refusing to serve would break the promise of a connected majority. So they choose the earlier time.

**Tests.** `clock.TestARacingMinorityDoesNotHurryTime` replaces the test above. It races both clocks of every
size of minority, with and without a lead, and allows 100 ms where that allowed a second. Beside it are
`TestFastClocksDoNotRuleABareMajority` and six more. The simulator now sets any minority of clocks wrong or racing, holds barriers' stamps to
true time too, and has a long trial, `TestAMinorityOfClocksCannotHurryTime`. The fault suite has "two fast clocks".
The planted bugs are in `clocks.patch`.

**The cost,** among three replicas of five, on simulated clocks:

| | before | now |
|---|---|---|
| two clocks an hour fast, at a start | an hour ahead, for good | exact; ready 2 s later |
| one or two clocks an hour slow, running | exact with one; 1% slow with two | within 10 ms after ten minutes |
| one clock an hour slow, and all three start; or two, that start in turn | exact with one; 1% slow with two | within 10 ms; ready up to 2 s later |
| one clock behind by less than the stop; or two slow ones that start together | exact with one; behind with two | ready 2 s later; behind by at most the stop, and a second before it |
| the same in a cluster's first second, or at its founding | served | waits for a fourth, or for the clock |

With five real processes, two of them killed and two with clocks two hours slow, `TIME` stayed within 6 ms through five restarts in turn.
The fourth row is a known issue: when a fourth returns, time jumps, and what was made in between ends early by
the lag. After a pause of over a second, commands wait for a round of beacons, which takes up to 60 ms. A beacon is a byte longer. Speed was not measured.

**The attack.** It found that the mend [stopped a cluster on slow links](331-slow-round-trips-stopped-every-command.md), and that
[a start borrowed from fast clocks](333-a-start-borrowed-from-fast-clocks.md). Both are mended. With two slow clocks in a bare majority, replicas
disagree by as much as a beacon is late, which is the "message's delay" that the promise allows.

A second attempt at the known issue asked whether time could make up its lag without ending keys early. Not by a jump, whenever that is made:
every key that is alive then loses as much. Approaching at 1% ends nothing early, but `TIME` is then wrong for a hundred times the lag with
four right clocks, and the next restart must either jump after all or ignore every stop from then on. So the jump stays, at the first moment that it can be proved right.

**Since then,** what was left here [no longer ends keys early](471-a-lag-was-made-up-by-a-jump.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
