# 3910. Two things that no front end can mend

## Edges that announce different addresses behind one

go-redis in Sentinel mode takes a new answer for a failover, closes its connections, and on its defaults resends what was unanswered (`resp.TestEdgesThatAnnounceTwoAddressesMakeGoRedisResendNothing`).

Let two edges each announce their own address. In one case each has clients of its own, on a network that reaches only it. In the other, a balancer that keeps the client's address spreads one client over both.
Each edge gets the same bytes in both cases. In the first it must name itself, and in the second one of them must not.

| option | why not |
|---|---|
| Keep one address in the cluster, and refuse an edge that differs | It ends the first case, and lists of edges, which the guide offers. |
| An edge dials what it announces | It reaches itself in both cases. |

With the guide's `MaxRetries: -1` nothing is resent.

## A report that is given up

It is counted, which is what is promised. Two of its three causes cannot be removed.

- **No room.** An outage can bring more accounts than bounded memory holds, Envoy never repeats a report, and no majority can store it (`envoy.TestEveryReportOfAnOutageIsKept`).
- **Doubt through a long cut.** Replicas with bounded room must forget a silent session at some time. After that, a report that ran and one that did not look the same.
- **Doubt in a full store.** From format 8 a withdrawal settles that, unless an outage begins just then. To wait that out was considered and left: the command's number holds back the acknowledgements that would free room for all of that user's others.
