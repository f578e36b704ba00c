# 943. `status` did not wait for a catch-up

**How it showed.** A replica was frozen for 300,000 writes. As it woke, `status --wait` with another replica's address returned in 10 ms, and the first served only 0.8 s later. A script would by then have restarted the next. Suspected by a tester, and then shown on real processes.

**The cause.** A replica without `--replicas-http` knows its peers by their heartbeats, and one that is far behind still votes.

**The mend.** A peer that says it is fetching the state is shown as catching up. And `--wait` notes how far the cluster has got when all vote, and goes on until each has got as far (`status/look.go`).

**The test.** `status.TestTheWaitLastsUntilAVoterHasCaughtUp`.

**The cost.** Under load `--wait` usually takes one more look. No message has changed.
