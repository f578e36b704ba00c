# 1097. An attempt to keep the holds of a counter that becomes a string

**How it showed.** After `SET n 100` and a hold of 60, `INCRBYFLOAT n 0.5` makes the counter a string and drops the hold. The 60 never come back. Found by a tester, it was a known issue for which no mend had been tried.

**The cause.** Only a counter's record has a place for holds.

**The attempt.** The runner refused with `WRONGTYPE` an `INCRBYFLOAT` or `APPEND` that would make a string of a counter whose open holds keep any amount. Its draft was given their sum for that.
Alone, the case above then kept its hold.

**How it failed.** A commit checks a key's value, and its holds are no part of that. On five replicas, of which one heard its peers 2 ms late:

- A hold was settled for its whole amount, which leaves the balance as it was. After that had been acknowledged, the late replica still refused. That is a new wrong answer, on a key without holds.
- A reserve of 60 and an addition of 60 came between a draft and its commit. The commit found the same balance, and dropped the hold as before.

A commit can also expect a version, or a hold by its name. But a counter has a version only while it is watched, and its holds' names cannot be found from it. So the attempt was dropped.

**What would mend it.** A commit that can expect a key's holds, or strings that can have them. Either changes what the log or the state means, so it needs a new format, and replicas must not use it until that is activated. That was not built.
`resp.TestAChangeToACountersTextDoesNotDropItsHolds` is expected to fail.
