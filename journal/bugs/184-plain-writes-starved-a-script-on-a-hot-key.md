# Plain writes starved a script on a hot key

**How it showed.** While gateways sent `TH.ADD` for one key to all replicas, scripts that read it got `TRYAGAIN`.

**Cause.** A commit needs its keys unchanged for a round trip. Holding writes back at the runner's own replica would not do, since all replicas propose them.

**The mend.** After two failures a commit insists, for four times as long as its last try took, within 50 to 250 ms. Every replica applies it. If it fails, they all list the keys that were written meanwhile, and hold back plain writes to those until an insisting commit succeeds or the time is up. In the second case the writers have the key for as long again. A connection that relies on order waits in the queue, and an edge's writes wait aside. All this is advice to proposers, and no result depends on it.

**Still open.** A write waits for at most a quarter of its caller's deadline, or a reader's script could get writers refused. So writes whose deadline is under about twelve round trips can still starve a script, and so could any if a round trip took over about 80 ms, until [923](923-a-distant-script-insisted-too-briefly.md). `TestHurriedWritesToAHotKeyLetAScriptRun` is expected to fail.

**Tests.** `TestWritesToAHotKeyYieldToAScript`.

**Cost.** One byte in each commit. Writes to such a key, and what follows them on their connections, wait about three round trips for each round of scripts. Throughput was not measured.

**The attack.** Somebody who did not write the mend had eight readers run scripts on a hot key, beside pipelines of writes to it at three replicas and an edge. No write was refused or passed by a later command on its own key, but the pipelines took about four times as long. With slow scripts and 10,000 writes a second, their p99 rose from about 15 ms to 50 ms. [Entry 621](621-a-readers-script-held-up-the-writers.md) mends that for scripts that may only read. A client cannot send a commit of its own, and so cannot choose how long it insists.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
