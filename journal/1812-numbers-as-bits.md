# 1812. Sessions' numbers as bits

**Problem.** Two copies of a command conflict through their session's number, and a chained command reads its predecessors'. Those were over half of the uses in the pending set on `norrland`.
Each was hashed, and missed the cache when it was admitted and again when it was released. At the peak, voting and releasing took 160 ns of a loop's 700 for each command.

| option | verdict |
|---|---|
| Counters without the keys' hashes, so that no branch depends on a cell | Not built. Even at 64 cells for each use, one command in thirty would lose the fast path for nothing. |
| Stamp a cell with its last batch, and never release | Not built. Lanes settle out of order, so one stuck batch would keep every later key dirty, unless the table were rebuilt. That costs half of what releasing does. |
| No conflict work under load | Not built. An acceptor that has called anything clean must go on checking against it, and commands that commute would wait for elections. |
| **One entry for 64 neighbouring numbers** (`paxos/numbers.go`) | Chosen. Exactly the same commands conflict, which `TestNumbersConflictAsKeysDo` checks, so the protocol and its models are unchanged. |

A number can be pending many times over, as when a client sends one command in a flood. So a block has 64 counters side by side, one word for each of their bits. A list of runs would have let such a client make the work quadratic.

**Its gain alone.** `BenchmarkNumbers` builds, describes, admits and releases a command with one key and one number. On a busy 32-core AMD machine that took 104 to 112 ns with the number as a key, and 72 to 76 as a bit.
In a cluster's profile, voting and releasing fell from 160 ns to 95, but those two were on different machines, and edges had begun to keep their numbers together.

**A wrong guess.** We expected the bits to cost next to nothing. In the cluster they take 32 ns a command, three times what the benchmark shows. A run has only 22 numbers there, and its block is cold.
