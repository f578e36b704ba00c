# One tenant's ends, or one group's, filled the queue of all

**Found by** an independent check of the guards between tenants.

**How it showed.** A tenant whose share was full sent 45,000 ends, and the edge kept 39,619 for ever. In the next outage none of another tenant's 100 calls was charged.
With 19,812 waiting, another tenant's customer was refused for 37 seconds, with no fault. A group that was down did the same to a healthy group's customer.

**Cause.** Room and queue were divided by domain. That was made for keys, where a domain lies in one group and mostly has one tenant. A domain of accounts has them all.

**Mend.** Sums are kept apart by all that can stop them. Each domain and group has a sender, and a second one for the sums that a cluster which answers has refused. Within a sender, each user and tenant has its turn and its own part of the room.
An eighth of the room is never given to refused sums, however many tenants are full. A release that is refused for 20 seconds is dropped, since no begin can follow it any more.

| option | why not |
|---|---|
| Turns by customer | A tenant can make up customers, and a group has thousands. |
| Sweep the whole queue in each round | A full tenant would cost the cluster tens of thousands of commands a second. |
| A sender for each tenant | A thousand tenants would put every sum in doubt at once, in an outage. |

**Cost.** One owner's refused sums have 14 MiB, where they had 16.

**Tests.** Those in `envoy/tracks_test.go`.
