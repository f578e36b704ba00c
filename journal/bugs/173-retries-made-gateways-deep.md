# 173. Retries made gateways deep

**How it showed.** Thirty gateways sent 130,000 requests a second through an edge, gave up after 250 ms, and retried twice. The replicas stalled for 2 s. Ten seconds later every request still failed.

**The cause.** A backlog that had come at 10,000 commands a second was a deep pipeline, which is never refused. With its retries each gateway was that quick. So the edge served what nobody waited for any more, and the retries kept it behind.

**The mend.** Once either is far behind, a gateway and a loader both show only a full socket. They differ before that: a gateway writes at its callers' pace, without waiting for replies. So a connection now remembers that, which takes back [entry 125](../125-deep-by-the-backlog-alone.md)'s rule of no memory. A gateway's backlog is not deep, and its growing age counts towards an overload. A loader that paces itself can declare its patience, with `TH.DEADLINE 0` or `deadline: none`.

Two drafts lost.

- The first let a gateway become deep by any sudden batch. An overload refuses hundreds of commands at once, and their retries are just such a batch.
- The second refused a plain `redis-cli --pipe` that an unbuffered program fed with scripts, in 4 runs of 12. Hence the exception for one connection that has been behind from its beginning.

Exempting only those who declare it would be far simpler, but would refuse every plain loader that is faster than the cluster.

**The tests.** `admit.TestAStormAfterALongStallEnds` is new. `TestAStormKeepsGoodputAndEndsWithItsCause` runs on 4 connections again, beside 32 and 500, and now also from a cold start. `TestAFullReadIsRefusedOnlyOfAKnownGateway` and `TestABacklogIsJudgedByHowItBegan` are back with their old cases, through today's methods. [Entry 174](174-a-line-of-sockets-stayed-late.md) has the real storms.

## What cannot both hold

The store sees only bytes and their times. Record a gateway in a storm, and let a loader that never retries send the same bytes at the same times. If none of the loader's commands is refused, none of the gateway's is. The gateway then sends three tries for each request, which at a usual load of over a third of the capacity is more than is served. So no rule spares every loader and ends every storm.

Two cases of `TestWhatMakesAPipelineDeep` were such pairs, and the storm's side stays.

| the reads | it was called | it is equally | now |
|---|---|---|---|
| a gateway's 3,000 commands, nearly all refused, and right after the replies 500 at once | a pipeline, and deep | the retries of those refusals | Not deep. The storms on 4 connections that give up after 250 ms did not end otherwise. A pipeline a second later is deep. |
| 800 at once, and then 16 every 50 ms that each empty the socket, while none is answered | a loader that TCP holds back, and deep | a gateway that reconnects, and sends what has gathered | Not deep. TCP holds nobody back from an empty socket. The loader's case stays, with reads that leave more in the socket. |

## Still open

The same proof leaves gateways that send just what a plain `redis-cli --pipe` does. [Overload](../../docs/concepts/overload.md#limits) lists them, and `TestAGatewayThatLooksLikeALoaderGetsOutOfAStorm` is expected to fail.

The worst is real. After an edge was killed and restarted, each of thirty gateways began its new connection with some 9,000 requests that it had kept, as thirty loaders would with their files. Of three such storms one took 4 s to end, and two had not ended after 5 s. Only reading a connection to its end would show that it then goes on at its own pace. So a mend might serve one of several new deep connections first, and judge the others by it. [Entry 512](512-gateways-that-begin-with-a-backlog.md) built that.

**The cost.** A loader of under 100,000 commands a second that the cluster has kept up with, and several such loaders at once, can now be refused unless they declare their patience. The README lists that, and `TestLoadersThatPaceThemselvesAreNotRefused` is expected to fail. Before, that line was at 10,000. `TH.DEADLINE 0` means more than it did. A connection takes about 120 bytes more. The time for each read was not measured.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
