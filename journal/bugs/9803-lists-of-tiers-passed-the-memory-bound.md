# A reader's lists of tiers took a replica past its memory

**Found by** an independent check of the guards.

**How it showed.** With 1,000 tiers of long names, `TH.TIER LIST` answers 66,003 bytes to a command of four. Bursts of 8,000 in the Go client's protocol took an empty replica from 65 MiB to over 200, under a bound of 160.

**The cause.** The executor keeps the replies of all that is in flight, and what is in flight is bounded by its cost. This command cost 1, like a `GET`.

**The mend.** It costs 512, so at most 32 are in flight at a proposer, and its sender gets fewer turns for it. That is also near the truth, since it sorts 1,000 names. The same bursts now reach 119 MiB.

Giving the read a weight in its batch would have worked too. But weights are sent to the other replicas, so that needed the new format, and the hole would have stayed open until the activation.

**The test** is `TestAListOfTiersCostsAsMuchAsItsLongestReply`.
