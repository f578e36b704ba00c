# A pipeline of strings went one at a time

**How it showed.** Through an edge of an idle store, a pipeline of 300 `GET`s of three strings got `TRYAGAIN the command could not keep its place` for a third of them. Version 0.3 answered all in 20 ms.

**The cause.** Whether a `GET` or an `EXPIRE` needs a runner depends on what its key holds. Since [commands go straight into the pack](../6600-straight-into-the-pack.md), the gate let all of them pass.
The edge chained them, found that the first needed a runner, sent it again alone, and only then tried the next: two round trips each, until their deadline.
The gate used to join such commands into transactions. The benchmarks read one string, which is a run of equal reads, or a thousand, which seldom meet.

| option | verdict |
|---|---|
| Whatever may need a runner takes a ticket | Not built. Every write behind a read of a counter would wait a round trip. |
| The edge hands a broken chain back to the gate | Not built. That is the mechanism which [6501](../6501-the-edge-keeps-the-whole-order.md) deleted. |
| The edge joins the commands itself | Not built. It would be a second gate, with its own rules for long replies. |
| **Twelve in a row on their keys may pass, and none for a while after a reply with a string** | Chosen. A burst on counters still goes whole, and a connection that reads strings pays once. |

Two pipelines of 300 on a new connection, with three replicas and the edge on three cores of a very busy host. Single runs, in ms, with the number of refusals.

| | before | after | 0.3's edge, both times |
|---|---|---|---|
| `GET` of three strings | 2,019; 192 | 131 | 35; 52 |
| `GET` and `TTL` of one | 2,042; 422 | 318 | 81; 49 |
| `EXPIRE` of one | 3,314; 283 | 303 | 169; 111 |
| `MGET` of two | 2,010; 457 | 256 | 92; 90 |

The edge has since learned that the followers of such a command need a runner too, which saves one of the two round trips. The figures are from before that.

**What is left.** The first twelve still cost a round trip each, which passes the default deadline where one takes about 70 ms. A connection that only sets the expiries of strings never sees one, and pays that for each burst.

**Later: a row needs a sign that its key is a counter.** Twelve was a guess about the connection, and the question is about the key. Now one such command passes behind another only if an unanswered one counts or spends on that key,
as `INCR` does before `EXPIRE`. Any pipeline on one string is then at most four commands for the edge: a lone one, one that passes, one with a ticket, and all the rest as one. 0.3 had two. A row of bare reads of a counter is joined likewise, as in 0.3.
We first remembered the keys whose replies had shown numbers. That made a connection's first burst on counters wait, and every row of `INCR` and `EXPIRE`, which shows no value.

**Tests.** `resp.TestAShortPipelineOnAStringTakesFewRoundTrips`, `resp.TestFewCommandsThatMayNeedARunnerAreLeftInARow` and `TestReadsStopGoingStraightOnceAStringIsSeen`, each with a planted bug in `chains.patch`.

**Who found it.** A new reader, from the last sentence of 6501.
