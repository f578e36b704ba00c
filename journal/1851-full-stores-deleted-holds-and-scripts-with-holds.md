# 1851. A full store, a deleted key's holds, and scripts with holds

[experiments/full-store](../experiments/full-store) times each with five replicas and edges. Unless it says otherwise, a figure here is one run at 100,000 commands a second, on 16 cores of a busy machine.
A run at 300,000 on 32 cores told us nothing about waits, since its host took 12 to 18% of the time.

## Scripts with holds

A script names its holds as it runs. Each new name stopped it, ended its job, and had up to 512 waiting scripts read again.

| option | |
|---|---|
| Take a new name to be absent, and let the commit check that | One run for a reserve. But each settle would fail its commit and all behind it. Not built. |
| **Go on as if it were absent, throw the job's results away, and run it again** | Chosen. It takes two runs, and fails no commit. |

| scripts a second, from 200 clients on the same keys | four debits | four reserves | six reserves |
|---|---|---|---|
| before | 11,400 | no run finished | no run finished |
| after | 12,900 | 8,300 | 7,500 |

## Ids have filled the store

Four fifths of the load is `norrland` on keys that exist, and the rest gets `OOM`. p99 went from 14 ms to 46 when the store was full.

We guessed at the processor. So the executor now looks keys up in groups, and the sweeper skips quiet stretches in one loop and does not hurry through a share where nothing has ended.
That showed no gain: 26 ms went to 410, 51 to 131, and 58 to 156. No replica was short of time, and no command waited for the machine.

The edge's counters showed a cause. An add is set aside to be looked up, and a debit is not, so a debit overtook its predecessor and broke their chain. An edge sent 4,500 to 8,300 commands again in a run.
A chained command is now set aside if its predecessor is. An edge then sent 517 and 50 again, and p99 went from 27 ms to 15, and from 9.2 to 12.0.

A predecessor that gets `OOM` still breaks its chain. We did not time ids and existing keys on the same connections, nor a full share.

## Deleting a key with 3 million holds

The sweeper took step after step until they were gone, and so a third of a core in each replica. p99 went from 23 ms to 38, and the miss share from 1.3% to 5.0%.

While commands keep coming it now takes one short step in a turn, unless the store or a share is nearly full. p99 then went from 15 ms to 20, and the miss share from 0.12% to 0.84%.
In the run on 32 cores, it went from 32 ms to 28. So we have not shown that it goes unnoticed. The price is that the room comes back more slowly in a busy store.
