# 4854. A refused read hid a write in doubt

**Found by** an independent check of clients, with Redisson 4.8 on its defaults.

**How it showed.** A batch had a `GET` and an `INCR`, and their group stalled. They got `TRYAGAIN:` and `UNKNOWN`. Redisson sent both again, and the counter was 2.

**The cause.** Redisson judges a batch by the start of its first error, and then resends all that did not succeed. [3302](3302-a-lone-refusal-invited-a-resend.md) overlooked that `UNKNOWN` is no success.

**The mend.** A read that is refused gets `UNKNOWN` if a command behind it is known to get that, by the same pack of replies or an earlier one. A stall ends both at once, so that is the usual case. The check's script then held 10 times of 10, where it had failed 15 of 15.

**What is left** is a known issue: a refused write ahead of the doubt, or any refusal that is answered first. Redisson does not name itself, and sends what any client does. To spare it, every refusal would need another first word, which the programs of 0.2 match. Or each would have to wait for the rest of its pipeline, which may not have come yet, and then say `UNKNOWN` of a write that surely did not run.

**The test** is `resp.TestARefusedReadDoesNotHideAWriteInDoubt`. **The cost** is that such a read no longer gets `TRYAGAIN`, and one more look at each reply's first byte.
