# 312. A crowd was taken for a storm

**How it showed.** `examples.TestLimiters` was raised to 64 callers for each library. On busy cores it failed in 4 runs of 14: callers got "overloaded" from the edge, after waiting 3 ms. Many limiters let traffic through after an error.

**The cause.** A user is overloaded when its backlog keeps outgrowing the best recent rate. A quiet process has measured only what it was asked for, here 373 a second. Callers that gathered over four intervals outgrew that, with an excess of 76 commands, though nothing had to wait for credit.

**The mend.** While nothing waits for credit, a first verdict also needs an excess as large as the credit that a quiet process has anyway. A user who has only just been overloaded is judged as before.

**The test.** `admit.TestACrowdThatGathersAtAQuietProcessIsNoStorm`. `TestLimiters` then passed 14 runs of 14.

**The cost.** A storm of slow commands, such as long scripts, is first noticed later: once 1,024 of them are in excess at an edge, or 512 at a replica, or commands wait for credit. That delay was not measured.

**The attack.** Somebody else let crowds of 64 to 3,000 callers ask a quiet edge and a quiet replica, at once and over 20 ms, by a window and by a script. None got an error, and exactly the limit was admitted.
