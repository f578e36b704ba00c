# 6402. The proposer describes its batch

**Problem.** Every replica decoded and checked every command, only to learn its keys and its size, and then entered those in the pending set. That took 550 to 1,000 ns of the serial turn on a busy host. Two million commands a second leave that turn 500 ns in all.

**The roofline.** A voter must find each command's bounds, touch one cell for each key twice, and hand the command over: about 30 ns. It also copies and checks about 50 bytes a few times.

## What was chosen

From format 10 on, the proposer sends a description with its batch (`paxos/description.go`). It fills that in from the command that admission has already decoded, so nobody decodes for the protocol's sake.

| question | answer | why |
|---|---|---|
| Who describes? | The proposer. | A wrong hash makes replicas differ, so an edge's would have to be checked. |
| Is it logged? | No. | It would lengthen the log by 10 to 14%, with bytes that do not compress, and tie stored data to a hash function. A replay or a catch-up decodes as before, and waits for the executor anyway. |
| Under which key? | One derived from the cluster's secret. | Clients must not be able to aim collisions. |
| And batches of format 9, which are hashed under each process's key? | Each description names its key, and nothing is clean while two names are pending. | The threads that parse frames then need not know the secret or the format. It also covers a history that is read before the first Join has drawn the secret. |
| Who checks the commands? | The proposer alone. A checksum binds them to the description. | Replicas are trusted not to lie. |

A session's numbers travel as stretches, each of up to 64 neighbouring commands, and meet the pending set as one word. A predecessor takes four bytes. To call every command that names one unclean would have been simpler, but would lose those whose predecessor has just been settled.

The pending set is still an exact table. Its loops no longer branch on what they find. A table without keys, which only counts, would call about one key in eight unclean at the same size.

The table is bounded at 262,144 keys, since growing it in a bulk load had stopped the loop for 25 to 31 ms. A batch that finds no room counts as a barrier.

