# One user filled an edge's room for sessions

**How it showed.** A spender kept one slow script waiting, and ran others with long replies. Another user of the same edge got `TRYAGAIN`.

**Cause.** All of an edge's users wrote in one session, in the share of the edge's own user. Nothing behind the slow script could be acknowledged.

**The mend.** A user who sends a call, has 4 KiB in flight or gets a long reply becomes a guest, with sessions that it owns. Light users still share the edge's, since a session for every user at every edge would fill the room by itself. A guest that falls silent has its last long replies acknowledged within a second. If the replicas do not let the edge act for a user, it goes on in the edge's sessions as before, and under a new number only if no copy can have run.

**Left open.** Such users were not kept apart, since to let any client name owners at will would give it any number of shares. See [entry 554](554-users-unknown-to-the-replicas-got-each-other-refused.md).

**Tests.** Those in `session/guests_test.go`, and `TestAnEdgeServesItsBusyUsersWhetherOrNotTheReplicasKnowThem`. In the simulator's seeds with scripts, each edge now has three users.

**Cost.** One session for each guest at each edge, for ten minutes. A guest whom the replicas do not know costs a denial and a round trip every five minutes.

**The attack.** Somebody who did not write the mend had replicas disown guests at random while links broke, and ran the lost copies afterwards. No call ran twice or after its refusal. Thousands of light guests did stop all writes: see [entry 382](382-many-guests-filled-the-room-for-sessions.md).

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
