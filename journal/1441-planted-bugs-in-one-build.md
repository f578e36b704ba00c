# 1441. Planted bugs in one build

**Problem.** `make mutants` was about half of CI's 30 minutes on 32 cores. For each of 803 bugs it compiled the changed package and all above it, linked the simulator,
though most bugs never run that, and then compiled and linked the package of each named test. Each of 697 tests was linked once more to pass without a bug. Even `-only` began by compiling the standard library.

**Options.**

| option | verdict |
|---|---|
| Build the simulator only when it is needed | Done, but it still leaves a compile and a link for each bug. |
| Compile without optimization | Not tried: the simulator would run several times slower. |
| Both bodies in one function, under an `if` | Rejected on paper: `x, err :=` means something else in a nested block, and labels clash. |
| The bug's body as a closure | Rejected on paper: a parameter often hides the name of its own type. |
| A twin of each changed function, and a switch | Chosen. 793 of 803 bugs share one build. |

A test must fail with the switch on, and pass in the same program with it off. There is no second try in a build of its own, which would have hidden a test that catches its bug only by chance.

**What is left** is running tests. Most trials take under two seconds. A seed takes about 0.3 s, and most searches end within 35 seeds, but two took 338 and 418 after the seeds were dealt anew. `-remember` cuts those to one.
There is no fair total: the machine was several times overloaded.

**What failed.** With no compiler between them, eight trials of one catch-up test ran at once, each with up to 2.5 GB under `GOGC=800`. That passed a limit of 14 GB, and the run thrashed. The simulator's trials now have a `GOMEMLIMIT`.
