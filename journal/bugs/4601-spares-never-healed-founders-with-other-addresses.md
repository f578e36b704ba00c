# 4601: Spares never healed founders that had other addresses for each other

**Found by** `make outside`, in the round with users. In `members-heal-frozen` no spare took a frozen voter's place in 40 seconds (P135).
The coordinator logged again and again that a sound voter "does not answer".

**The cause.** Until the first change of voters, a founder knows the others only by its own `--peers`. Those may be proxies, or other names of the same machines.
The healer put these addresses in its plan. But a voter answered only a plan that had the address by which it knows itself.
The check has a proxy on each link, and showed this only when healing was drawn as its first change.

**The mend.** A founder also answers a plan that has an unknown address in its place. The healer notes the address in each voter's answer, and plans again with it.
The answer is of the old kind, and counts in no plan that lacks its address, so no format changes.

**What is left.** A voter of 0.2 does not give that answer. A voter that is away during the healing keeps its place under the healer's address for it; its return was not tried.

**The test.** `operator.TestASpareHealsFoundersThatHaveOtherNamesForEachOther` has each founder call the others `localhost`. Without the mend it waits in vain.

**Cost.** One more round of invitations, in such a cluster only.
