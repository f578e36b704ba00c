# 5202. A report that an edge leaves has a name

**The problem.** An edge that stops in an outage writes its budgets' sums to a file in memory, for its next process, and to the log, for the operator. Both could charge them.

| option | |
|---|---|
| Tell the operator to delete the file first. | That was the known issue. |
| Log only the path, and add a command that claims the file and prints it. | One keeper at a time. But the commonest stop with no next process is a deleted pod or a reboot, and those take the file. The log was the only record then, so this trades a double charge for a loss. |
| Guess whether the file will outlast the process. | Nothing tells a stop from the start of a reboot. |
| **Let both send the same `TH.CLOSE`.** | Built. |

A close with no hold charges in full, may overdraw, and leaves a receipt. So the stopping edge names each sum, and the log has the whole command in place of the amount. A named sum merges with no other.

**The costs.** Each such sum takes an id for a week, and so waits in a full store where a plain debit would have run. Under a lower `--max-id-life` the edge halves the life until it is taken. An edge of 0.3 ignores the name.
