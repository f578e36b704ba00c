# 3084. A pause refuses a pipeline of long values

**Who found it.** An independent check of the core.

**How it shows.** Ten `SET`s of 10,000 bytes are written at once while the edge is paused for 1.5 s. Nine or ten get `TRYAGAIN`.

**The cause.** A trace of the reads shows all but the first 16 KiB dated 40 to 44 ms after those. That is the kernel's delayed acknowledgement. `sentAtOnce` takes the gap for a slow sender.
The first guess, that the rest came only when the edge woke, was wrong.

**Not mended.** Allowing for that gap would also take slower gateways for loaders, so it needs the suite of storms beside it.

**The test.** `admit.TestOneWriteThatWaitedForAnAcknowledgementIsDeep`, which is expected to fail.
