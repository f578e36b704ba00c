# 4508. A returning replica looked like a freeze

**Found by** a review of how tries are dated.

**How it showed.** A Go client behind an edge got `UNKNOWN` for a command with an id, as a replica returned whose clock was 80 ms ahead.

**The cause.** An edge tells the time of the replica that is furthest ahead, and its clients take a move of over 30 ms for a freeze.

**The mend.** The edge lets that lead in at a sixtieth of the time that passes. To hide every such lead would also hide a freeze that only the returning link has yet shown. So that link waits until another has told the time anew, for at most 100 ms.
If none does, or none with the earlier time is left, the time leaps as before: nothing then tells it from a freeze.

**The tests** are those of `session/lead_test.go`. It was not run on real processes.

**The cost.** A replica that returns over 15 ms ahead is used about 20 ms later. A lead of 80 ms takes six seconds to reach the clients, who meanwhile go by another ready replica's time.
