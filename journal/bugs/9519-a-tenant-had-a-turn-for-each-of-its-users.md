# A tenant had a turn for each of its users

**Found by** an independent review of the design, in the queue's model.

**How it showed.** A storm of 200 users got 97% of a busy tenant's commands refused. The guide advises a user for each gateway.

**The cause.** Turns, the part of the credit that each is sure of, and fair shares all went by user.

**The mend.** All three go by tenant first. A user belongs to a tenant if it spends only under that tenant's prefixes, as for its ids' room. Any other counts as a tenant by itself, as before.
We thought of making a tenant's users pay more for each turn, which is fewer lines. But the line would then go round many times for each command.

**The cost.** One more line of turns for each run of commands, which we did not time. At a replica, an edge's connection is still one user.

**What is left** is K89. A tenant has its turns, but a storm lengthens the round trip of all that is in flight. [8201](../8201-an-overload-lengthens-its-own-path.md#the-designs) has three designs for that, and we tried no other.

**Test.** `admit.TestATenantGetsNoMoreTurnsForHavingMoreUsers`, with a planted bug in `admission.patch`.
