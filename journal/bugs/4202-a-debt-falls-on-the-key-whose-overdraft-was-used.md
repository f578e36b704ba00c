# 4202. A debt falls on the key whose overdraft was used

**Found by** an independent check of the core, in [3615](3615-four-bugs-of-scripts-and-holds-that-stay-open.md). One key owed twice its overdraft, and the other nothing.

**Cause.** A spend that its overdraft admits is paid from a held allowance. The holder's close then put all that it lacked on its own last key.

**Mend.** In format 9 the books note how much the spends that end at their key have drawn of a held allowance. A close that finds too little in all its keys
then leaves on that key what it had held there and no longer finds, up to that amount. The last key owes the rest, as before.
The first form had only a bit, for any such spend. An independent check of the mend showed that it also moved the debt of an allowance that had been cut.
The second form kept the amount after its hold had ended, so that a cut under a later hold did the same. The same check found that.
Now each close and each granted hold cuts the amount to what the open holds still lack of the allowance.
A lapse or a release writes no books. So until then a hold that was open during the spend can still put that much on the key.

**Rejected.** A second tree of advances, for those that are overdraft. Drafts, facts and the count of room would all have had to follow it.

**Test.** `TestADebtFallsOnTheKeyWhoseOverdraftWasUsed` and `TestALoanEndsWithTheHoldThatLackedIt`. The model in `lab/check` has the rule too: `TestModelAcceptsLoansOfAHeldAllowance`.

**Cost.** A few bytes in such books, and one more write of them when a loan ends. One more loop over a close's keys, which was not measured.
