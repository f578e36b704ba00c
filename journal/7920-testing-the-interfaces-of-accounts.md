# 7920. Testing the interfaces of accounts

**The problem.** Eight ways to reach accounts were built in an hour, each tested by its builder. The store's rules held. What went wrong was around them, wherever a client has to decide what an error means or what a missing row means.

| where | what happened | the mend |
|---|---|---|
| Python | A path that was `None` failed inside redis-py, passed for an outage, and was admitted. One in bytes worked until an end had to wait. It then stopped the sender, which gave up every customer's ends. | Paths and ids are checked at once. |
| both packages | An edge's limit on connections is an `ERR`, so it counted as lasting, and the end was given up. | It counts as a try that failed. |
| both packages | After an outage that outlasted the holds, a new call came before the ends, and got the same money again. The edge had this guard ([7301](7301-accounts-behind-envoy.md)). | Below. |
| both packages | Whether a receipt would last was decided before the connection was made, which can take half of any `timeout`. | It is checked again just before the write. |
| Express | Node tells only the first of several pipelined responses that its caller has gone. The others' calls were renewed for ever, and never charged. | A response without a socket listens to its request's. |
| the export | A customer with daily periods, exported a week after the month's end, had no row and caused no error. Neither did any customer, if the exporter's clock reached midnight before the store's. | Both fail the export. |
| HTTP | `{"cost": 5, "cost": 0}` was charged 0, where the command gets `ERR`. | It gets 400. Commands on keys still take the last, as in 0.3. |

Each test for the packages was seen to fail on the code before. Of 30 variants of a file of tiers, none was misread.

## Calls that overtake their customer's ends

| option | why not |
|---|---|
| Refuse at once, as the edge does. | An end that takes two round trips would cost a 503, and a package, unlike Envoy's call, can wait. |
| The new call sends those ends itself. | Two senders of one end need a second rule for doubt. |
| **Wait for the sender, within `timeout`.** | Built. It waits only if a hold may have lapsed, and never under `admit`, which passes limits anyway. Another process cannot know, so the lease should still outlast an outage. |

## Checks

The outside check's traffic counts an end that an edge keeps as one that may have run, so it could not see such an end dropped. The trial `streams` gives each call a cost of another power of four, and reads the customer once no edge has anything waiting. *A first round kept no end at all:* a short outage only delays the edge's first try. It takes one of over a second. An edge that was made to drop what it keeps broke P200 within a round of five episodes.

Seeds choose an attack by its place in a list, so the flood of calls stands beside that list, with seeds and a round of its own.

## A new user

`tallyhouse dev`, a file of tiers, a call from Python and one through Envoy are ten commands. On two busy cores, the two `pip install`s took 12 s and the rest under 10 s, without the build. Three things tripped on the way: no file of tiers existed to start from, the ASGI example used the plain client, and a billing day had to be typed in Unix milliseconds.
