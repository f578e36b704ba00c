# 5204. Reports have sessions of their own

**What was left** by [4853](4853-a-report-in-doubt-waits-for-a-session.md). A report in doubt was given up after five seconds without room for sessions, if later writes had run. Their replies waited behind its number, and might be the very thing that filled the room.

**The mend.** Persistent commands are numbered in a session of their own, which takes no new ones while one is in doubt. So only the short replies of reports that were then in flight wait behind it, and it is no longer given up for lack of room.

**Not taken:** to let replicas admit a withdrawal beyond its owner's share. A withdrawal prolongs its session, so a client could keep room that is no longer its own.

**The cost** is one more session for each edge that takes reports. If a user's share shrinks below even those few replies, its writes are refused until others free room or the session ends. The tests script the replicas' replies; a full room was not tried on real processes.
