# 7301. Accounts behind Envoy

**The problem.** A budget behind Envoy holds nothing, so 50 streams spent 200,000 of an allowance of 5,000. With accounts, 50 streams whose estimates are 2,000 each get exactly 20 places in an allowance of 40,000. The commands were given. What had to be decided is how an end survives, since Envoy sends it once and ignores the answer.

## Keeping ends

Only a call's first end is charged. So the estimate, which follows for callers who hang up, must never overtake the real cost.

| option | why not |
|---|---|
| Keep an end only once it has failed, as for budgets. | An estimate in the next call overtakes an end that is still on its way. A kill loses those in flight. |
| Leave every end to the backlog's sender. | It takes 256 at a time, with a look and a pause of 10 ms, so about 20,000 a second. The call could not wait for its outcome. |
| **Enter it in the backlog, and let its own call make the first try.** | Built. It costs two writes to the file in memory for each end, which were not timed. Those that follow it in the same request are dropped at the edge. |

An end that may have run is sent again, which no other report can be. For 20 s its receipt would still be there. After that it goes with `IFOPEN`, and an answer of 0 is counted as unknown.

## Three wrong guesses

**That `end_if_open` with the estimate is enough for hang-ups.** It charges nothing once the hold has lapsed, so a hang-up is free if the stream or an outage outlasts the lease. The edge cannot turn it into a plain end, since Envoy sends it for refused requests too. So the example notes in Envoy that a request was admitted, and then sends a plain `end`. It uses `end_if_open` only to release the hold of a begin whose answer was lost.

**That keeping the ends is enough against overspending.** After an outage that outlasts the holds, new calls come at once, and the ends up to half a second later. The money looks free in between. So while a customer's end has waited for a second, its edge sends only a look in place of a begin: an answer refuses the request, and an outage still fails it. Another edge cannot know, and that is left to the lease.

**That a `level` can be skipped wherever no child fits it.** With a price for `level: friend`, any customer could then get that price by naming a key "friend". A level is now skipped only where the tree has no such key at all.

In an outage each request that fails brings a release. Those may take only a ninth of the backlog, which leaves room for over 25,000 ends that charge.

A descriptor that has a level and no rule refuses its request, unlike any other. Otherwise a model without a price is free.
