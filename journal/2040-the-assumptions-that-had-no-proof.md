# 2040: The assumptions that had no proof

A case may stand on [the page of assumptions](../docs/assumptions.md) only if no program can mend it. We read that page, and every exception among the promises, against this rule.
Five cases that lose data or answer wrongly had a reason there, but no link to a proof. Here are the proofs. Each gives two runs that look the same to whoever must decide, and need different answers.
They are arguments: nothing was built or modelled.

## A disk from when the cluster was smaller

A lone voter's disk is copied, block for block, before it has met any other replica.

1. Its machine loses power at that moment, and starts again a day later.
2. The cluster grows to three, and acknowledges writes. A day later the machine is started from the copy, while it is cut off from the other two.

The process has the same disk, clock and flags in both, and gets no message. In the first run it must serve. In the second it must not, and the cut can outlast any wait.
Nothing that the change of voters writes can help, since the copy is older. The same holds for any copies that are enough to start the cluster of their time.

| way out | why not |
|---|---|
| After a reboot, a lone voter waits for an operator | Every single replica would stay down after every power cut. The operator's word is itself an assumption. |
| A lone voter may not grow | It would grow by a restore, and its old disk could serve just the same. |
| Ask a witness elsewhere | That is a second replica, which the first run does not have. |

## A try that a proxy holds past its receipt

A gateway closes the call `c`, and the receipt ends. Then the same bytes arrive on a sound connection.

1. They are the first try of that close, which a proxy has held.
2. They are the close of a new call with the same name, whose hold never arrived or has lapsed.

The second must be charged (P117), and the first must not. Forbidding the reuse of names does not help: the store would have to tell a name that it once saw from one that it never saw,
and in bounded room two different sets of names must sooner or later leave the same state. The same goes for an id of `TH.ONCE`.

| way out | why not |
|---|---|
| Refuse a close that finds neither a hold nor a receipt | The usage in the second run is lost, which is as wrong. |
| A longer receipt | It moves the limit, and costs [18 GB for 20 minutes](1970-a-partition-ends-the-connection.md). `KEEP` offers it. |
| The caller dates each try | This works, and the Go client does it. It is a change to the caller: Redis's and HTTP's stock clients send no date, so the store cannot do it for them. |

## A cluster whose followers were promoted

The old voters reach each other, and none of their followers.

1. The followers' region is down.
2. The followers are cut off, and have been promoted.

The voters must serve in the first run, and must not in the second. A lease from the followers would stop them in both, so that the loss of the standby would take the store down.

## An edge that is killed with reports of usage

No majority answers, so the edge cannot have a report stored. Envoy sends it once, whatever the answer is. Then the edge's machine is lost.
All who are left see the same as if that request had used nothing. A disk at the edge would cover the death of its process, but not of its machine, and an edge would no longer be a process that owns no data.

## A pipeline whose first command comes alone

One command has arrived, and cannot run by its deadline.

1. It is alone, and its client waits for the reply.
2. The rest of its pipeline is held up in the network.

The first client must be told that it may send it again. The second client takes the same words for leave to resend everything. Afterwards the rest looks like the first client's next commands, which must run.
