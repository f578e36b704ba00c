# 3709. A scan ended at an edge that had missed a split

**Who found it.** The simulator, in the first 200 seeds that had [listings](3710-standing-checks-of-groups.md).

**How it showed.** A scan that began after a second split lacked the second child's keys, with no error.

**The cause.** The parent's pages came through an edge that knew of the split. The last page of the first child came through one whose links to the parent were stalled. That knew of no further group, and answered the cursor 0.
Behind a balancer, `TH.BOOKS` would so have left customers out of an invoice.

**The mend.** Before an edge with groups ends a listing, it has each earlier group pass a fence. The news of any split comes ahead of that answer, and the edge then goes on to the child.
To put the count of groups in the cursor would cost nothing, but a cursor must fit a float, and has no bit left.

**The tests.** `edge.TestAScanDoesNotEndAtAnEdgeThatHasMissedTheSplitOfAnEarlierGroup`, and `simulate -plans`.

**The cost.** One more barrier in each group but the last, for each listing. Its last page needs every group. The time was not measured.
