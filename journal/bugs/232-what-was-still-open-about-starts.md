# What was still open about starts

Entries 26, 33, 36, 58 and 106 each left a doubt. One was a bug.

**A grant from an old disk counted in full.** Entry 36 noted that a replica which has installed a snapshot reserves with two grants, and that this was not modelled. With markers every restart does so, so we modelled it, and the model broke. A replica wins a count with two grants. One granter is rolled back, and the replica is wiped. Its successor then wins the same count from that granter and the two that never heard.

Now an answer says whether its sender is unverified, and grants are counted like every other quorum: one such is left out. `reservations.pml` holds with that, and breaks with `UNVERIFIED_GRANT_COUNTED`. `TestAnUnverifiedGrantNeedsOneMore` tests the code. It costs a wait for a fourth grant, at times when the Join would need a fourth vote anyway.

**An old disk could draw a forgotten name again,** once in 4,096 times. A strict start hears from a majority before it draws, and that is now the default (`TestAStrictStartAsksBeforeItDrawsAName`).

**Two processes with one id count as a lost disk.** That is no further fault. The second process starts on an empty disk, and once the others have admitted it, the first must not count, or one id would have two votes. The simulator's `rival` fault does this among all others and loses nothing, and the loser exits with the reason.

**A strict start stayed down with two disks lost.** Now that is so only after a reboot, where [entry 134](../134-one-old-disk-undid-a-debit.md) proves that it must be, and `tallyhouse vouch` ends it. The story `kills-cost-no-fourth` plays both. It [now comes up by itself](450-two-old-disks-undid-a-debit.md) once those two run on empty disks.

**A hollow replica has nothing to salvage.** Salvage is for when a majority of the disks is gone, which no promise covers. The keys may fill 60% of `--max-disk`, so two copies do not fit. To keep the old state a replica would have to pass its bound, or never catch up. For any minority of lost disks, `hollow.pml` and the rehearsals beside a hollow replica show that nothing is lost.

**A majority that is given the old binary during an activation stays down.** That binary cannot apply commands of the new format, so it can only stop or answer wrongly. No check can prevent it, since a binary can be replaced after any check. The folders are unharmed, and service returns with the new binary (`TestRecklessUpgrades`).
