# Two flipped bits cancelled in the new checks

**How it showed.** Found by a tester, who read the checks of the index's rows and of the trees of holds beside those that they replaced. Neither was released.

**The causes.**

- The new checks were sums of products in 64 bits. The top bit of a word then changes only the top bit of the sum, so the same bit of two words always cancelled, and the next few often did. A failed line of memory does just that. In a row it would make two keys absent.
- An old node's check covered its own number. A box's does not, so one flipped bit in the pointer to its page gave a counter the balance of its neighbour.
- A tree's check has 23 bits, and the documents promised 29.

**The mend.** Each word is rotated by its own amount before it is multiplied. The pointer to a page is kept twice. The documents give the tree's odds; any single flipped bit in it is found.

**A mend that lost.** To fold each word's high half into its low half also parts different bits of two words. But the tree's check was then no longer inlined, and `BenchmarkHold` with 1,000 holds took 277 to 300 ns, against 197 to 268, in three pairs on a busy machine.

**Tests.** `table.TestTheSameBitOfTwoSlotsIsChecked`, `deadlines.TestTheSameBitOfTwoWordsOfABoxShows` and `TestADamagedWayToAPageLeadsToNoOtherBox`. All three failed before. `memory.patch` plants the first and the last.

**What is left.** Two different bits that the rotations bring to the top can still cancel.
