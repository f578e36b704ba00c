# 4406. members set took silence for consent

**Who found it.** It was half of a known issue.

**How it showed.** A move went ahead though no client reached the new voters, if the old voter could not reach their HTTP ports either.

**The cause.** A voter that could not be asked about its clients passed.

**The mend.** It counts as one that they do not reach.

**What stays.** Clients of 0.2 name no number, and one may be connected under two names. So up to half of one user's are still overlooked.

**The test.** `admin.TestAMoveIsRefusedIfTheNextVotersCannotBeAskedAboutClients`.

**The cost.** With an edge or a Go client connected, voters that cannot reach each other's `--http` need `--force`.
