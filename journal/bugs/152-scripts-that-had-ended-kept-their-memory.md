# 152. Scripts that had ended kept their memory

**How it showed.** A reader's 271 scripts, sent one at a time, left a replica with 1,025 MiB under a bound of 512.

**The cause.** A call frame that had returned still pointed at its function, and so at all that the function had captured. Each script left 3.8 MB in a frame deeper than any later one reached. The arguments of a refused `redis.pcall` stayed too.

**The mend.** After each run the frames, registers and arguments are cleared, registers that grew are given back, and only two threads are kept. A worker has at most 16 interpreters, however many users there are.

**The test.** `lua.TestAnEngineKeepsLittleWhateverHasRun`.

**The cost.** Part of the half microsecond in [entry 146](146-a-reader-replaced-redis-call.md). A script that nests `pcall` makes its deeper threads again at each run; that was not measured.

**The attack.** A reader sent scripts that allocate 3.8 MB, and ones that are costly to compile, by `EVAL` and `SCRIPT LOAD` on up to 200 connections. Under a bound of 160 MiB the replica took 112 at most.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
