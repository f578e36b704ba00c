# 1340. A settled hold leaves a tombstone

**The problem.** A replica stalled for a second with a reserve in its socket. The caller sent the reserve elsewhere, and settled it. The first try then opened the hold again, and a repeated settle, which the guide calls safe, charged twice.
Through an outage that could happen however late: see [1240](bugs/1240-the-agreed-clock-stood-still-for-a-stranded-reserve.md).

**The mend,** in format 8. Settling overwrites the hold's record with a tombstone (`quota/closed.go`). A reserve that finds one gets `ERR`, and so does its whole `TH.ALL`.

- It has a generation that no set of holds can have. So it has no owner, and `DEL`, expiry and a merge's search for owners pass it by.
- It is as large as the hold and has the same name. So settling needs no room, and admission, the ledger and the bounds on changes needed no new term. That is where 1240's record of its own had failed.
- It ends ten seconds after the settling, by the agreed clock alone. A try that arrived before the settling is stamped within 5 s, and runs only while that clock is less than 4 s past its stamp. The other second is for stamps that disagree. Both rules read one clock, so an outage stretches both alike.
  This needs a late reserve to be judged by the stamp that it was proposed with. Whatever gives a command a later time must keep that.

## The options

| | why not |
|---|---|
| Refuse only tries that are dated before the settling, so that a name can be used again at once. | A reserve has no date in the log, and the copies of a numbered command must stay alike. Dates differ by up to 30 ms between replicas, so a prompt second use and a try that only just lost the race look the same. A try that was late in the network is dated after the settling, and would still open the hold. |
| Refuse only a reserve of the same amount and life. | A second use would then work or fail by chance, and a retry that works out its life anew would get through. |
| Keep the name closed for ten seconds after the hold was *opened*. | Long holds would need no tombstone. But the record lacks that time, every repeat would have to move it, and a try that TCP delivers late would be caught less often. |
| Answer with the `TRYAGAIN` of a try that is held up. | That refuses a whole transaction, and a pipeline goes as one. So a neighbour's reserve would be refused too, and a pipeline would not mean what its commands do one at a time. Its text misleads, another text looks like overload to an edge of 0.1, and a caller that obeys it opens the hold in the end. |
| Answer "granted" again, or "refused". | A second use of the name would get its work for nothing, or be told that its budget is empty. |
| Leave a tombstone also for a settle that finds nothing. | That adds a record, so a full store would have to refuse a settle. Such a late reserve charges nothing, and lapses. |

## The cost

- A name cannot be used again for ten seconds. The guide has always said never to, but several of our own tests did.
- A hold keeps its room, about 200 bytes and its names, for ten seconds after it is settled or purged. At 100,000 settlings a second that is about 250 MB.
- A reserve on a counter without holds now looks its name up.

## The checks

`sim.TestStrandedReservesOpenNoSettledHold` strands plain reserves, `TH.ALL`s and scripts in a cut-off replica or an edge, settles them elsewhere, and then stops the majority for up to 13 s. It also follows 3% of the ordinary seeds. The linearizability checker knows the rule too, and so judges it on every seed.
With format 7 in force, 450,000 random commands and drafts gave the same replies, commits and saved entries as version 0.1, byte for byte.

The refusal of a late numbered reserve has 86 bytes, and 58 were allowed for it in its session. So had that of a `TH.ONCE` around one op. `maxReplyBytes` now allows for both.
