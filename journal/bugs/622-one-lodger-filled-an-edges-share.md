# 622. One user filled its edge's share under small bounds

**How it showed.** Where an edge may not act for its users, one of them kept long replies behind a slow script. Under bounds of less than 1 GiB the others' writes got `TRYAGAIN`.

**The cause.** The edge limited such a user by a count of commands. It knows neither its room nor how long a reply will be.

**The mend.** The replicas know both. A bit in the session's id now says that the edge keeps it for one user, and they count what such a session has not acknowledged four times more against itself.
It gets about a third of the edge's share, and the next one a part of the rest.

**The test.** `quota.TestALodgerCannotFillASmallShare`, which has a planted bug, and `session.TestOnlyALodgersSessionIsMarked`. They replace a test of the edge alone, whose replica refused nothing.

On real processes at 64 and 256 MiB, the attack of [191](191-one-user-filled-an-edges-room-for-sessions.md) then got nobody refused in three runs. A first form also counted replies that only
waited for a barrier, and refused the victim for its own. `quota.TestALodgerThatAcknowledgesHasAsMuchRoomAsItsEdge` keeps that mended.

**The cost.** Such a user's own pipelines have less room. A session's id has 31 random bits where it had 32. Several such users together can still fill the share, which stays a known issue.
