# After an edit, the feed told of refusals that did not happen

**Found by** an independent check of the clients and connectors.

**How it showed.** All of 40 requests were admitted, and the feed had 8 events `limited`, by a limit that no rule had.

**Cause.** A raise was an ordinary charge whose limit was the count to be reached. Those that lost the race for it were refused like any other.

**Mend.** A raise is a `TH.ALL` of a charge that always has room and a look. It is the look that refuses, and looks raise no events. That needs no change in the store.

**Cost.** None. A tenant's metrics still count a raise as a request, and no longer name its key among the refused.

**Test.** `envoy.TestARaiseThatComesSecondIsRefusedByALook`.
