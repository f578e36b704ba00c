# 8400. Three questions for separate machines

One machine cannot answer these. Its generators and edges take the replicas' cores ([6802](6802-where-the-time-goes-after-the-rebuild.md)), and fifteen replicas with 200 million keys do not fit in it.

1. **Does [the brief's run](7801-the-briefs-run-again.md) hold, with every part counted?** [The last one](7802-the-briefs-run-on-crowded-hosts.md) lacked the large audit after its power cut, and a baseline that was in time. It needs five 8-core machines for replicas, and five for edges with their generators.
   If the skeleton cannot carry 300,000 commands a second in time there, a short mission follows at a rate that it does carry.
2. **Do several groups on the same five machines multiply their peak?** A replica uses about three cores, and its executor is full before the rest. The same ten machines can say.
3. **How near is the harder target?** Three groups of five 8-core machines, in three zones, are to carry 2 million commands a second of accounts and tagged `metered`, on 200 million keys and accounts, from 100,000 gateways, while a zone is cut off.
   Do three groups carry 2.7 times what one does, and what limits them? That needs fifteen machines for replicas, and about as many for edges, since five were half busy at 300,000.

## What the script gained for them

| need | in [scripts/machines](../scripts/machines) |
|---|---|
| Late generators spoiled three parts of five. Each opens 8,000 connections, 64 at a time, and asks the store one thing on each. At 60 ms for that, it needs 8 s. | They get 30 s. One that is still late joins when it is ready, so the audit can be made. The report then says that the load was not whole, and judges no waits. |
| Loading 200 million keys takes minutes. | Any run can go on with the cluster of the run before. Its audit covers all the traffic since the load. |
| A zone must really have been cut off. | A generator outside it marks when no process there answers, when one does again, and when all replicas vote. The report wants each mark once. |
| The zone's own gateways reach no majority, so they must fail. | The others are reported apart. All count in the audit, and one small load in each zone is recorded and checked. |
| Groups on the same machines. | Each group has ports and folders of its own. |

[The workload](../test/machines/harder.json) is half `metered`, with 9.5 times its keys, and half `accounts`, with eight times its customers.
`make rehearsal` and `make rehearsal-zones` play these runs in network namespaces. They had three shared cores and at most a fiftieth of the keys, so they show only that each step happens.
