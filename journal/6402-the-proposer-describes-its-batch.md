# 6402. The proposer describes its batch

**Problem.** Every replica decoded and checked every command, only to learn its keys and its size, and then entered those in the pending set. That took 550 to 1,000 ns of the serial turn on a busy host. Two million commands a second leave that turn 500 ns in all.

**The roofline.** A voter must find each command's bounds, touch one cell for each key twice, and hand the command over. With all in the cache that is about 30 ns, and moving its 50 bytes a few times about as much again. The aim was 150.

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

The pending set is still an exact table. Its loops no longer branch on what they find. A table without keys, which only counts, would call about one key in eight unclean with as many cells.

Growing the table in a bulk load stopped the loop for 25 to 31 ms. We blamed its size, and bounded it at 262,144 keys: a batch that finds no room counts as a barrier. But 8 MiB still took 29 to 91 ms, which points to the first writes to new pages of a virtual machine. So each batch now touches a part of the next table, before that is needed. That has not been timed.

## What each change gained

**Descriptions,** on a calm machine of 32 cores, with five replicas and four edges. The other build differs in one line, and so takes format 9's path: the proposer decodes once, and each other replica once. There were three runs of ten seconds each, in turn. "Protocol" is packages `paxos`, `peer` and `frames` with their allocation and copying, and without system calls.

| | without | with |
|---|---|---|
| `metered` at 300,000 a second: protocol, in cores a replica | 0.42, 0.45, 0.52 | 0.34, 0.34, 0.35 |
| its p99 in ms | 23, 29, 655 | 12, 12, 15 |
| `norrland` in a closed loop: protocol, in ns a command | 530, 540, 570 | 390, 390, 450 |
| its rate, in thousands a second | 1,128 to 1,222 | 1,168 to 1,231 |

The host withheld more from the runs without, and most from the worst, so trust the cores more than the waits. The closed loop is limited by something else.

**The parts,** on a busy host, with `BenchmarkVoting` and `BenchmarkPendingSet`. All five replicas share one core's cache there.

| | before | after |
|---|---|---|
| descriptions, ns a command in batches of 240: `norrland`, `metered`, `calls` | 305, 483, 1,329 | 215, 261, 699 |
| bytes sent for each | 49, 112, 311 | 56, 122, 343 |
| no branches in the pending set, ns a key: 2,048 pending; 32,768 | 23 to 27; 30 to 42 | 16 to 18; 22 to 24 |
| a block of numbers in one line of the cache, with counts only for what is used twice: `norrland`, `metered` | 218 to 229, 368 to 421 | 208 to 227, 333 to 344 |

**A cheaper description,** with no change of format, was the other design. Format 9's path is that, apart from a decoder that skips the checks. We did not write one: it would be a second reader of every command, and would still hash every key on every replica.

## What stands in the way

**The aim is missed.** Of the 390 ns, before the last change above:

| | ns |
|---|---|
| the pending set: keys 75, of which 30 wait for memory; numbers 35 | 110 |
| parsing frames and descriptions | 60 |
| proposing, for a fifth of the commands | 50 |
| sending and receiving frames | 55 |
| votes, placing and acceptances | 40 |
| the log's buffer, settling, the hand-over and the rest | 75 |

About 60 of that is allocation, for each frame and batch, and none for each command. We had guessed that the table would stay in the cache, but the frames pass through that between a batch's vote and its settling.

The next step would be a set that never releases. A cell would keep the number of its last vote in each mode, and count as free once all earlier votes are settled. That saves about 60 ns, and makes a few more commands unclean.

**Messages.** At 300,000 a second most of the protocol's time goes by frames and turns, and not by commands. A busy replica sends to all peers once for each batch and once for each sync. Proposing as a sync ends would let those share a frame, and was not tried. Quicker paces of batches and extensions were tried, and made both workloads slower.
