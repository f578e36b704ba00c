# The protocol's work for each command

## The problem

At the target peaks the loop has 0.83 µs for each `metered` command of the cluster, and 0.4 for one of `norrland`. It took about 1.2 for
`norrland` through edges. A profile of a saturated coordinator on a crowded host, in percent of the loop and its connections:

| | |
|---|---|
| reading the peers' frames, and checking and hashing their commands | 27 |
| taking its own commands from the queue, admitting and proposing them | 14 |
| the pending set | 13 |
| writing frames | 9 |
| building extensions | 5 |
| reading the edges' frames | 4 |

By the benchmarks, what cannot leave the thread is about 0.15 µs: 2.5 uses of keys and numbers at 25 ns, a fifth of an admission
and of two decodings, and two copies. In a running cluster the same code took two to three times as long, so the benchmarks are only a floor.

## What was kept

| change | before | after |
|---|---|---|
| NH and a multiply-shift in place of SipHash, for the pending set | 24 ns for 48 bytes | 8 |
| The validator lists the parts as it checks them, so a group is read once | 167 ns to describe a `metered` command | 138, and no change for `norrland` |
| Votes are counted word by word, and only as far as they carry | 530 ns for five votes | 25 |
| The links get a thread under heavy traffic ([1623](1623-pace-the-batches-and-not-the-loop.md)) | | |

The second row is one calm pair of runs of `BenchmarkReplay`. A universal hash will do because its results are never shown, and a
collision costs only the fast path. Go's `maphash` is as quick, but its seed cannot be chosen, so the simulator would not repeat.

## What lost

`BenchmarkPendingSet`, in ns for a use that enters and leaves. The code is in [experiments/protocol-thread](../experiments/protocol-thread).

| the pending set | 2,048 pending | 32,768 |
|---|---|---|
| **linear probing, as before** | 25 | 28 |
| groups of eight with a word of tags | 23 | 37 |
| hash chains through a list, so that leaving needs no search, with eight times the room | 17 | 56 |
| the same with three times | 23 | 32 |

We guessed that wrong branches were the cost, and removed most of them twice. Each time more memory took the gain back.

A proposer still describes its own batch a second time. That is a fifth of the describing, and it is what keeps a batch
that the peers would refuse out of the lane.

## Not done

Over half of the uses are sessions' numbers, which mostly come in runs. A table of blocks of numbers would need no hash and no search
for most of them. We estimate that at 8% of the loop.
