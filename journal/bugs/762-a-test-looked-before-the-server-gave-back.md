# 762. A test looked before the server gave back

**How it showed.** `native.TestAClumpOfLongRepliesBorrowsWhatItsUserCanSpare` failed in 3 of 200 runs under the race detector.

**The cause.** The server gives back what it borrowed after it has answered the next command. The test looked as soon as it had the answer.

**The mend.** The test waits until the server is idle, with no time passing. It then passed 900 runs, and still fails if the server gives nothing back.

**The cost.** None.
