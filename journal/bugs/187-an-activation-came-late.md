# An activation came late

**How it showed.** The replica that `activate` asked lost its network and crashed. The command failed, `status` said that a roll back was still possible, and the operator rolled back. When that replica returned, all five exited for a format that they lacked.

**Cause.** The barrier was on that replica's disk, and was chosen as soon as the others heard of it. And `activate` warned only if the replica lived to say so.

**The mend.** The barrier names the era in which it was proposed, and raises the format only if no other barrier has been passed since. Every replica decides that from the base alone. A routine barrier or a rolled-back replica's Join ends the era. If the barrier is overtaken while the operator is still waiting, it is proposed again.

`activate` now says that the format may yet come into force after any failure but a refusal. That warning is still needed: if all replicas stop at that very moment, the barrier may have been chosen, and nothing can undo that.

**Tests.** `TestAnActivationThatWasStrandedNeverComesIntoForce`, `TestAnActivationThatIsOvertakenIsProposedAgain` and `TestAnActivationWhoseAnswerIsLostMayYetComeIntoForce`.

**Cost.** A few bytes in a barrier that carries a format, and in each Join.

**The attack.** It was read for a way in which replicas could disagree on a barrier's era, after a fetched state or a restore too. None was found.

**A second attack.** Somebody else ran 36 activations on 3 and 5 processes, killed the asked replica amid cuts, delays, freezes and restarts, and rolled back.
Replicas exited only where `activate` had warned and the operator had not then asked `status`.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
