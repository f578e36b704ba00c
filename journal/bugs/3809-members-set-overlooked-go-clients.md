# 3809. members set overlooked Go clients

**Who found it.** A review of what 0.2 had admitted only in its promises' exceptions.

**How it showed.** `members set` went ahead though up to half of one user's Go clients could not reach the new voters, and `split` though a tenth could not.

**The cause.** Both compare counts of connections. A client may be connected under two names, or be too new to have dialled, so both left slack.

**The mend.** Clients of this release name a number of their own. A replica now counts those that have been connected for a second, and the new voters must have at least as many.

**What stays.** Clients of 0.2 name no number, so they are counted as before.

Healing still does not wait for clients, and that is no defect. A client that cannot reach a spare could not reach the dead voter either, and to wait would leave the cluster a voter short for all.
Nor do spares go by zones. A replica is told of none, so that would be a new setting.

**The test.** `admin.TestAMoveIsRefusedForOneGoClientAmongMany`.

**The cost.** One client that hangs with its connection open now holds a move up, until it is stopped or `--force` is given.
