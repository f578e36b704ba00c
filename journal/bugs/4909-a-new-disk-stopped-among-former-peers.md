# 4909. A new disk stopped among former peers

**Found by** an independent check of changes of voters.

**How it showed.** Two of three voters had been replaced, and their addresses had gone to another cluster. The third got a new disk, and exited at every start: "the folder belongs to another cluster".

**Cause.** It fetched a checkpoint from before the changes, and so dialled that epoch's voters. It took a majority of strangers there for proof that its folder was out of place.

**Mend.** A replica that knows of later voters draws no such conclusion. It still exchanges nothing with strangers.

**Test.** `replica.TestAVoterThatKnowsOfLaterVotersDoesNotStopForStrangersAtEarlierAddresses`. On real processes it had exited in 4 set-ups of 9, and with the mend did in none of 5.

**Cost.** A folder that is out of place, and was stopped in the middle of a change of voters, now waits and logs the strangers where it used to exit.

**Two more finds of that check are open.** No mend was built for either. Both come of founders that know each other only by their flags, until the first change of voters.

- A founder that is away during a healing keeps its place under the healer's address for it, and does not know that if it calls itself otherwise: `TestAnAbsentFounderFindsItsPlaceAfterAHealing`.
- `members` shows an entry without a host as it is, and `members set` does not take that: `TestAChangeOfVotersTakesAFoundersAddressWithoutAHost`.
