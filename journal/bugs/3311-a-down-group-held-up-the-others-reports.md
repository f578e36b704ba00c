# 3311. A group that was down held up the others' reports

**Found by** independent checks of the guards and of clients.

**How it showed.** While one group was paused, another's report was still not charged after 20 s. And behind 20,000 sums of a tenant at its share, another domain's report waited 40 s.

**The cause.** There was one queue, and each round waited for all of its replies. One that is in doubt takes minutes.

**The mend.** Each domain has its own queue and pace. A round is waited for for half a second at most, since a store that grew from one cluster may have a domain in several groups.

**The test** is `TestReportsThatGetNoAnswerHoldUpNoOthers`. On real processes the two reports were charged within a second.

**The cost** is a goroutine for each domain that has had a backlog. Sums of one domain still take turns.
