# A listing's cursor told other tenants' balances

**Found by** an independent check of the guards, by a model that had not written the code.

**How it showed.** A reader of `a/` listed the customers below n, with the prefix "" and one item a page, in the Go client's protocol. Every page was empty, but the cursors differed with n. A search by halves read five of five strangers' balances to the unit, in under a second.

**The cause.** A user may list under a prefix that is wider than its own, and strangers are dropped from the page afterwards. The page had by then been ended by the count of those that fitted the filter.

**The mend.** With a filter on money, every record under the prefix counts toward the end of the page, whether it fits or not. The cursor then tells what a `SCAN` tells: about how many records there are.
Passing the user's prefixes to the replica would have hidden that too, but an edge asks with its own user, so it needed a new frame, which 0.4 would not honour.

**The cost.** Such a listing has more pages, and more of them are empty.

**The test** is `TestTheCursorsOfAListingTellNothingOfMoney`.
