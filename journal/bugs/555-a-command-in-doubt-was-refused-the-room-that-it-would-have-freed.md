# 555. A command in doubt was refused the room that it would have freed

**How it showed.** At `--max-disk 64MiB`, a pipeline of 1,600 commands with replies of 48 KB went through an edge while the replicas were killed in turn. It takes 12 s without faults.
With them it had 12 and 98 replies after 45 s, and some were `UNKNOWN`. The attack of [185](185-deep-pipelines-were-refused-for-room.md) had also seen `TRYAGAIN`.

**The cause.** A command whose link breaks keeps its number. The replies behind it cannot be acknowledged, and filled the session's room for long replies. Its next
copy was refused for that, until it was given up after five seconds. [381](381-a-command-in-doubt-waited-for-its-own-room.md) had only made sure that it was given up.

**The mend.** The lowest number of a session may use the part of the share that is kept for short replies, if higher ones have run. The same pipeline now takes 12 to 14 s, without an error.

**The test.** `quota.TestTheCommandThatASessionWaitsForFindsRoom`.

**The cost.** Short commands of the same user have one long reply less room meanwhile. Speed was not measured.

**The attack.** Somebody else read it for a way past an owner's share. Each such command must still leave as much free as its owner has, so there is none.
