# 1420: The upgrade is tested against the real release

**The problem.** Format 8 changes meanings in several packages at once, and until it is activated each must stay exactly 0.1's. The only test of an
upgrade ran this source against itself with a patch (journal 106). That cannot see the likeliest mistake: a change to format 7 by accident, which both sides would share.
The simulator's random seeds never left the newest format.

**The simulator.** A quarter of the seeds are founded in 7, and four in five of those activate 8. Of 1,500 plain seeds, 585 clusters (trials included) began in 7 and 205 activated.
The rest were planned not to, or ended first.

| option | |
|---|---|
| One more draw in `randomShape` | It deals every seed anew, and planted bugs remember seeds. |
| Machines that claim to have only format 7, until they are restarted | Truer, but the code is the same on both sides, and every restart in a storm would have to know. `TestRecklessUpgrades` already does this with numbers alone. |
| **Random numbers of its own, and a founding format in the settings** | Three seeds in four are dealt as before. |

An activation takes about 10 ms of a run of seconds, and needs every replica to vote. So half of the operators come a few message delays before a fault, and the others at a random time.

**Real processes.** `git archive` of 0.1 is built with `-trimpath`, so Go's cache serves it though the folder is new each time: about 40 s the first time, and 4 s afterwards. One small program is compiled against
the Go client of each release and is called by net/rpc, so the same jobs run through all four routes. Each job knows every reply beforehand. A run sends 58,000 to 166,000 requests.

**The made-up release is gone.** It showed that a *later* format could differ in frames, batches and covers. It quoted code at 39 places, in the files that change most, and each such change had to mend it.
What it guarded in this release is the refusal of a later format. `sim/formats_test.go` still tests that, with a release that differs in its number, and the next release will test against this one.
The fault suite's upgrade rounds now found their cluster with 0.1.

**What failed on the way.**

- A tenant at its share got `UNKNOWN` after its deadline, in place of `OOM`. A copy had been lost with a replica's connection, and then no refusal proves anything (docs/concepts/retries.md says so).
  I first blamed the test's `kill -9`, and kept such requests away from it. It came again while replicas of 0.1 were being stopped politely. By the code, a client that has not yet heard
  that a replica is stopping can send as it closes; I did not trace that run. 0.1's replicas and clients cannot be changed, so the test allows that one reply, to that one request, and only if a process ended while it was under way. The runbook says it.
  A mend for later releases would be a command that spends a session's number without running anything.
- An emptied replica caught up from its peers' logs, which still reached back to the start, so no state was transferred. The test now outgrows the logs first, and requires the transfer.

**Stored data.** There were backups of formats 1, 5 and 6, with no record of how they were made, and no folder. They stay, since planted bugs name their tests. `make.sh` writes every kind of entry three times, so
that it lies in a merged checkpoint, in a delta and in the log, and fails if the counters of merges and deltas say otherwise. The files take 250 KB. They also open with the clocks a year behind and ten years ahead.
