# 577. The limit on pcall did not name itself

**How it showed.** Two of 200,000 random programs got "stack overflow", where Redis answered.

**The cause.** Both nest `pcall` more than 8 deep, which the reference lists as a limit. But its error was that of endless recursion, so neither
a user nor the test could tell.

**The mend.** The error names the limit. `TestProgramsAgainstRedis` passes over such a program as it does over those beyond other limits, and still fails for a stack overflow.

**The test.** That one, with `-rounds 25000` and the seeds 7302 and 7303. Both programs now get the new error.

**The cost.** None.

**The attack.** Somebody else checked that the comparison passes over only this error, and added `lua.TestProtectedCallsNestEightDeepAndNoMore`, so that it cannot come too soon unseen.
The limit stays. Each level has a stack of its own, which can grow to 375 KiB and is not charged to the script, so Redis's 200 would let one script take over 70 MiB.
