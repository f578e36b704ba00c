# What a change of members left behind

We followed the runbook's procedures with real processes, TLS and users, while clients checked every counter.
The protocol lost nothing in over 90 random rounds among three to seven voters, with power cuts, kills, cuts, pauses, old and empty disks and rival changes.
What went wrong was around it.

| found | chosen | not chosen |
|---|---|---|
| A cluster grown from one voter split in two when that disk was put back. | It has its own mend, and what remains is under the assumptions. | |
| A move succeeded and cut off every edge of 0.1, and one behind a firewall. | The voter that is asked waits until its own edges and Go clients are connected to most of the next voters. | Wanting all, as a split does, would refuse to replace one voter beside an edge of 0.1. Wanting one would let a single failure strand it. Healing does not wait: a spare that edges lack is better than a dead voter. |
| A voter that was left out passed `/readyz`, and refused every command. | Followers fail it. `?follower=ok` is for probes of the process. | Changing `tallyhouse_ready` too, which is what says that a standby is sound. |
| The alerts counted voters by scrape job. After healing they would page for good, or miss a bare majority once the dead had returned as followers. | They go by what each process says that it is. | Asking the operator to move targets, when healing is meant to need none. |
| A voter that was left out stayed `too_small`, with the same flags as its successors, so the move back was refused. | See below. | |

## The room for keys

The same flags give each size of cluster its own room, and a follower starts with the largest. In MiB, with 4 GiB of disk:

| `--max-memory` | 1 voter | 3 | 5 | 7 |
|---|---|---|---|---|
| 160 | 26.0 | 25.2 | 23.2 | 21.2 |
| 256 | 81.0 | 81.0 | 80.2 | 78.2 |
| 1,024 | 514.3 | 514.3 | 514.3 | 514.3 |
| 3,072 | 2,163.5 | 2,157.7 | 2,157.7 | 2,157.7 |

Even where they look equal, rounding can make them differ.

1. We first let a follower overlook half of its room for unsettled commands. That room shrinks with the disk, so the check from outside, at 32 MiB, still failed.
2. We then had voters offer the room of seven after any change. But through rounding that is not always the least.
3. They now offer the least of all four. The smallest store loses up to 18% of its room at its first change, and one of 3 GiB 0.3%. A full one of 160 MiB kept its keys and restarted with three voters and with seven.

Raising everybody to the largest would have let seven voters pass `--max-memory`.
