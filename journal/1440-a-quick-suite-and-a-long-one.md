# 1440. A quick suite and a long one

**Problem.** `make test` took 144 minutes of processor time, and needed a C compiler, Python, Node and Java to be whole. Nobody ran it between changes.

**Where the time went.** Each of 1,669 tests was run alone, without the race detector (the rounds of faults and the examples left out). They took 27 minutes of processor time:
the simulator 14, package server 6, and the rest 7. So the race detector and CI's larger campaigns were most of the 144. All figures here are from a crowded machine.

**Options.**

| option | verdict |
|---|---|
| A list of long tests in a script, for `-skip` | It touches no test, but a renamed test silently joins the quick suite, and `go test -short` by hand would not follow it. |
| A build tag | Whole files only, and helpers in them are then missing or unused. |
| `go test -short`, with one line in each long test | Chosen. Without the flag everything runs, so no test can be lost. |

About 110 tests are marked: those over three seconds (two in the simulator and the server), less a dozen that catch the most, such as the stories and 100 seeds.

**Result,** in processor time with an empty cache: lint 10 min 21 s, compiling the tests 32 s, running them 6 min 23 s. That is under the limit of 20 minutes, and misses the aim of 12.
The first pass of vet, which compiles everything, is 250 s, staticcheck 215 s, and the Kubernetes module 85 s. Linting for macOS compiles everything again, in 4 to 7 minutes, so that went to `make test-all`.
experiments/capture builds only on an old commit, and gets only gofmt.

**Surprises.** rapid cuts its cases and steps under `-short`, and a test that demands coverage then failed, so the script restores both. That test also fails for one seed in a hundred as it is,
so the quick suite fixes the seed. And experiments/compare's go.sum had gone stale, since it follows the store's go.mod. Lint reads it in a temporary workspace.

**One launcher and one proxy.** The two proxies differed in more than names: one read ahead, held dials during a cut and lost bytes when it ended, and the other pushed back at once and could reset.
Choosing one behaviour would have changed the other suite's faults, so the shared proxy has both. The command lines stay apart, since package local imports the store and the check from outside must not.
