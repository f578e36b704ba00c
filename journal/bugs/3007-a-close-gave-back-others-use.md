# 3007. A close gave back other callers' use

**Found by** an independent check of metering.

**How it showed.** After a `DEL`, a longer period or a higher rate, a limit of 1,000 admitted up to 2,000.

**Cause.** A draw knew its limit only by a window's end, or by the time that had passed.

**Mend.** In format 9 a limit on which a hold draws keeps the time since which it has lost no grant (`since.go`). An older draw gets nothing back, except what a bucket's turnover proves that it still lacks.
A plain generation would not do: it cannot say which grants survived a change of period. A transaction that holds a limit and deletes it has one time, so that `DEL` strikes the refund from the record itself.

**Test.** `TestScripts/refunds`. `lab/check` now allows no refund into a deleted bucket or sliding window.

**Cost.** Eight bytes on such a limit, which only a bucket counts. Such a window no longer takes the short cut for plain charges; that is not measured. A raise on a bucket that was made anew needs the margin for growth in a full store.
