# 3313. The nginx example charged twice when an edge died

**Found by** an independent check of the front ends.

**How it showed.** One of two edges was killed, and 24 requests were charged 34 times.

**The cause.** A subrequest is a `GET`, which nginx by default repeats at the next server, and the gate can take no id.

**The mend** is `proxy_next_upstream off` in the example. The guide now says that no proxy may ask twice.

**The test** is `examples.TestNginxDoesNotAskASecondEdgeWhatTheFirstMayHaveCharged`.

**The cost.** Those requests get 500. So does one that finds an edge down, after which nginx passes over that edge for ten seconds: its `error` does not tell a failed connect from a lost answer.
