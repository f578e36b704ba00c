# 2050: An edge never guesses its address

A review of [2000](2000-one-master-at-one-address.md), [2010](2010-long-logs-in-pages.md) and [2011](2011-which-redis-we-are.md) changed three things.

## The default that charged twice

Without `--announce`, an edge named the loopback address or the TLS name that it was dialled by, with its own port. Behind a balancer, go-redis in Sentinel mode then charged 12 of 1,195 requests twice, with no fault. The guide only warned of it.

| option | verdict |
|---|---|
| Guess only from the TLS name | No. The port is still a guess, and differs among edges on one machine. |
| Guess only for Cluster mode | No. A client would go round its balancer, and be stranded with that edge. |
| Let `dev` announce by default | No. rueidis would turn into a Cluster client there, and refuse commands over several slots. |
| **Refuse both modes, and name the flag** | Chosen. `dev` has an `--announce` too. |

That also deleted the list of libraries that probe for a cluster, the reading of the TLS name, and two steps from the changelog. An edge without the flag has no `role:master` in its `INFO`, as in 0.1.

## Three tests that had been eased

| what had changed after a failure | what it hid | now |
|---|---|---|
| redis-py's careful Cluster client sent a transaction in place of a pipeline. | A double charge, which the guide and P171 named as an exception. | It sends the plain pipeline. The client takes a lost reply for a redirection, so a subclass turns those off. That uses a private field, and has run only on 8.2.1. |
| rueidis loaded its script first, in place of `Lua.Exec`. | A fault of the test, which gave up its aim at a `NOSCRIPT`. | `Lua.Exec` is back. A request stays doomed, on any connection, until its outcome has been lost. |
| redis-py and Jedis in Sentinel mode were left out when listed edges are killed. | They can stay stuck on the dead edge. | They are in it, and must charge nothing twice. They need not recover, and the guide still gives them a balancer. |

## The spelling of numbers waits for format 8

2011 made a script pass `0.1` where it had passed `0.10000000000000001`, from the moment that a replica ran the new release. But a script can name a field or a member by such a number. During an upgrade it would have counted in two fields, by the replica that ran it, and again after a rollback. The spelling now changes at the activation.

New commands that only write old kinds of value, such as `INCREX`, do not wait. An old replica refuses them, and no program for 0.1 sends them.

## What following the guide found

`import` skipped a sorted set of 20,000 members with "more work than one may", and left its last 338 members behind. A word of `ZADD` that looks like a long number, or has an exponent, counts 2,000 steps, and the importer writes a time in milliseconds with an exponent. So no real log of over about 500 entries could be copied. The test had small scores, and hashes for members. A part now has at most 128 members, and a key that was copied in part is named as such.

The test of pages in a split failed every time, before it came to the split: 500 pushes in one script are more work than a command may do. It now pushes the same entries at once.
