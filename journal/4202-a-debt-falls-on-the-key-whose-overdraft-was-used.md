# 4202. A debt falls on the key whose overdraft was used

**Found by** an independent check of the core, in [3615](3615-four-bugs-of-scripts-and-holds-that-stay-open.md). One key owed twice its overdraft, and the other nothing.

**Cause.** A spend that its overdraft admits is paid from a held allowance. The holder's close then put all that it lacked on its own last key.

**Mend.** In format 9 the books note, in a spare bit, that a spend which ends at their key has drawn on the allowance. A close that finds too little in all its keys
then leaves on that key what it had held there and no longer finds. Without the bit the allowance was cut, and the last key owes as before.

**Rejected.** A second tree of advances, for those that are overdraft. Drafts, facts and the count of room would all have had to follow it.

**Test.** `TestADebtFallsOnTheKeyWhoseOverdraftWasUsed`. The model in `lab/check` has the rule too.

**Cost.** No bytes. One more loop over a close's keys, which was not measured.
