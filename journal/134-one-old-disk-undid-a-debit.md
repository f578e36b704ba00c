# One old disk undid a debit

## How it showed

With the default flags, two replicas were away while the other three acknowledged a debit. Those three stopped, and one came back from a snapshot of its disk, beside the two that had been away. They served, and the budget was spent again. When the sound replicas returned they panicked, and did so at every start.

## The cause

A replica voted from its disk whenever too few others were voting, unless a peer remembered that disk to have got further. Nobody who was running did. `--strict-start` prevented it, but was off, because it made every restart of a bare majority wait.

## Safety and availability conflict

Take five replicas, A to E, and two runs. In both, D and E stop, and C's disk is copied.

1. Nothing more happens. A and B are destroyed, and C's machine reboots.
2. A, B and C acknowledge a debit. They lose power, C's copy is put back, and A and B are slow to boot.

Now C, D and E start. Their disks, their memories and every message between them are the same in the two runs, so they do the same in both. In the first they are a connected majority with sound disks, which should answer. In the second any answer undoes the debit. No timer helps, since A and B may be slower than any timer. So a bare majority that has rebooted can be always safe or always available, and not both. A fault may cost time but never a right answer, so it waits.

The proof needs the reboot. If C's machine has stayed up, something outside its disk can differ between the runs.

## The mend

- **Strict start is the default,** with no timer. `/readyz`, `status`, `INFO` and the log give the reason `unverified`. `tallyhouse vouch` goes on once, and `--strict-start=false` for good.
- **A marker on a tmpfs** holds the folder's identity, the last incarnation that voted, and the log's end. It is written after each sync, before the protocol hears of that sync. A folder at its marker, or one group on, is verified. One behind it is untrusted. So kills cost nothing, and expose any number of old disks.
- **A folder in doubt loses its marker before it logs anything,** and gets one again only with its Join. Otherwise a second start would clear it.
- **A copy that ran on another machine** leaves the original matching its marker. But the copy had no marker, so it reserved its incarnation with three others. A verified start now hears from two before it draws its own. One of them has that reservation, and it ends the verification.
- **A rebooted replica serves only once its Join is synced,** and so marked. An operator may restart it as soon as it is ready.
- `init` and `restore` write a marker, so three can found a cluster. Markers are named by the folder's path, and those of deleted folders are swept.

## Tests

The stories `old-disk-after-a-kill`, `old-disk-is-not-laundered`, `copy-that-ran-elsewhere` and `kills-cost-no-fourth`; `TestWhatAMarkerSaysOfItsFolder`; and with real processes `TestStarts`. The planted bugs are in `starting.patch`.

The simulator's power cut loses the marker and its kill keeps it. Three seeds in sixteen are strict, where one was. They draw an old disk in a cold start and a copy that ran elsewhere. Their bare majority must now answer too, once vouched for, and each rehearsal has a strict twin. A replica that doubts its disk after a mere kill fails the seed.

The fault scenarios in which three return from a power cut run with strict start off. `scenarios_start.go` has their twins under the default.

## What it cost

- **Availability.** With two replicas dead, one more reboot stops service until an operator acts. So does a power cut from which only three return. A cluster of three needs all three after a power cut. A replaced pod counts as a reboot.
- One write of 24 bytes to a tmpfs for each sync, and one more round trip at a start. Neither was measured.
- A bit in the answer to a reservation.

## What is left

A copy that ran elsewhere *and was vouched for there* needed only two grants, so the original may not hear of it. To the original and the two that were away, that run is the same as one in which no copy was made, so the proof above applies. Keep the first machine off, as for any replacement. `TestTheOriginalOfACopyThatWasVouchedFor` shows it, and the README lists it.

Strict start allows for **one** old disk among those that have rebooted. Two old disks and the two that were away are four, and by the same proof they look like four sound ones. To allow for two, every cold start would need all five, so that a single dead machine and a power cut would need an operator; and three old disks would beat that too. That price has [since been paid](bugs/450-two-old-disks-undid-a-debit.md).

**The attack.** Somebody who had not written this ran 3,000 seeds with every start strict (now `make sim-strict`), with three to seven replicas and power cuts around `vouch` and installs. They also ran the fault suite on volumes that lose unsynced writes. Nothing broke. The empty disk, the stale disk and the pile-up got twins under the default.

**Later.** `vouch` [now refuses a copy](bugs/451-a-copy-was-vouched-for.md) that it can tell from its original.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
