# 3608. Events of one moment keep their order

**Found by** independent checks of metering, as the rest of [3014](3014-events-were-missing-or-out-of-order.md).

**How it showed.** A budget that was wholly held refused, and then ran out in the same batch. The feed listed the exhaustion first.

**Cause.** A tie of times went by the events' kinds.

**Mend.** In format 9 a waiting event has its rank among those of its key and time. 3014 had rejected a counter, since a full feed drops events at different moments on different replicas. So a drop closes the gap, and a rank depends only on the events that are left.
An event also notes whether blind adds had drained its key, and their exhaustion goes before it. The guess by kind is deleted.

**Tests.** Four new stories of `TestWhatIsAnEvent`, which loads the state after each command.

**Cost.** A byte for a waiting event that ties, and one more search for each event that is kept. Not measured.
