# Long reads through an edge named no user

**How it showed.** One user pipelined `GET`s of long strings through an edge, and another's were refused.

**Cause.** Such a read is found to need the runner only at the replica, and has no session that would say whose it is. All of an edge's shared one part of the runner's memory.

**The mend.** An edge sends a [guest's](191-one-user-filled-an-edges-room-for-sessions.md) reads in a frame that names its owner, which the replica believes if the edge has all that user's rights. A write that needs the runner goes by its session's owner.

**Tests.** `TestOneUsersLongReadsThroughAnEdgeLeaveRoomForAnothers` and `TestAUserWhoNeedsMuchIsNamed`.

**Cost.** A new kind of frame, and one more frame in a pack for each guest who reads. Speed was not measured.

**The attack.** Somebody who did not write the mend traced the owner that the frame names. It picks only the turn and the memory in the runner, and never any rights. A sender that may not act for that owner is charged itself.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
