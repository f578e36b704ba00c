# Founders were drawn into an older cluster

**How it showed.** A cluster had run with three of its five ids. Four machines were formatted for a new one, and one old replica ran on. The founders whose ids it had never known joined it, and the new cluster could not start.

**The cause.** A founder took the name from any one peer that had never heard of its id, since [it might merely be late](139-one-restore-erased-a-cluster.md).

**The mend.** A late founder [is unverified anyway](334-init-on-a-disk-that-the-peers-never-met.md), and cannot help a minority to serve. So nothing is lost if it waits for the name until a majority of the ids
bears it or has no folder, when no other cluster can be founded there, or until an operator vouches. Meanwhile it founds with whichever founders come. With `strict-start: false` it does not wait, and is not protected, since a bare majority must then go on by itself.

**Tests.** `sim.TestFoundersMeetAnOlderClusterThatNeverKnewTheirIDs`, which now has the default flags and requires the new cluster to serve, and `TestLateFoundersJoinAMinorityOnAnOperatorsWord`. The planted bug is in `identity.patch`.

**The cost.** A late founder beside a minority does not catch up while it waits.

**The attack.** Late founders beside two empty folders [now need an operator's word](600-empty-folders-let-an-old-disk-serve.md), as any bare majority with an unverified disk does.
