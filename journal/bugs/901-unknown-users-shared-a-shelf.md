# 901. Users unknown to the replicas shared one shelf of scripts

**How it showed.** Where an edge may not act for its users, one of them loaded 100 long scripts, and another's only script got `NOSCRIPT` at the replicas. Found by a review of the code.

**The cause.** [Entry 640](640-an-edges-users-pushed-out-each-others-scripts.md) gave a shelf only to a user whom the replicas know. A shelf for every claimed name would have let any client take the whole cache.

**The mend.** Each claimed name has a shelf, and the user who claims it pays for that. Room is made by the payer who holds the most, from its fullest shelf (`script/cache.go`). Turns go by the payer too,
and an edge passes on only the payer of a name that its own client has claimed. So to make up names gains nothing.

**The tests.** `edge.TestUsersWhomOnlyTheirEdgeKnowsHaveRoomOfTheirOwnForScripts`, which used to be expected to fail, and `TestAClientThatMakesUpUsersPushesOutOnlyItsOwnScripts`, with planted bugs in `library.patch`.

**The cost.** Any client can now make the 1,700 shelves that the cache holds at most, as a trusted edge could before. A miss and an eviction walk through them under one lock. Not measured. No format changed.
