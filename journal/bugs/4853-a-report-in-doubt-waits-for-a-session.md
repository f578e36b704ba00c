# 4853. A report in doubt waits for room for sessions

**Found by** checking the proofs of the front ends: see [4500](4500-a-full-store-and-an-outage-lost-a-report.md).

**How it showed.** A report's link broke, and its later copies were refused because its user's room for sessions was full. After five seconds it was counted as lost.

**The cause.** Its number holds back the acknowledgement of later ones, and so it was always given up. But that frees nothing unless a later number has run.

**The mend.** The session notes its highest number with an outcome. If that is not beyond the report's, the client goes on for as long as the replicas can know the session. It sends withdrawals, which need the least room of any write. So the wait gets no write refused that could have run.

**What is left.** A report with replies behind it is still given up, if even the room that replicas keep for such a number is gone. To wait then could get all of that user's writes refused for ten minutes. Acknowledgements with gaps would end that, but are a change to the sessions' format, and were not built.

**The tests** are `session.TestAPersistentCommandInDoubtOutlastsAFullRoomForSessions`, and the one after it, which is expected to fail. They script the replicas' replies. It was not run on real processes. **The cost** is none that we know of.
