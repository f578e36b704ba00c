# 1053. A held-up script took others along

**How it showed.** Scripts on one key went as one transaction, and waited for over five seconds. One had an id, and was rightly refused. So were all the others. Found by a review of the code, in [941](941-a-held-up-try-took-its-neighbours-along.md).

**The cause.** The connection took every old call for a suspect, even a command on a hash.

**The mend.** An old call is a suspect only if it names `TH.ONCE` or `TH.RESERVE`. If one hides that, the rest are refused once more, and then go one by one. Each has its own date, so none runs late.

**The test.** A new case in `resp.TestATryThatIsHeldUpIsRefusedAlone`, with a planted bug in `repeats.patch`.

**The cost.** The others take one more round trip, and run. An old script that names one of those commands and would not have called it is still refused with its neighbour.

**Two other tests.** The same review found that nothing tested half of [943](943-status-did-not-wait-for-a-catch-up.md), that a peer which fetches a state is not shown as a voter. `sim.TestAPeerThatFetchesAStateIsNotReportedAsAVoter` does, and has a planted bug.
And `server.TestAnIDEndsAtOneMomentWhereverItIsAsked` had never been seen to fail. It does if a try is dated by the last look at its socket, which was the bug of [860](860-an-id-outlived-its-end.md). That was tried by hand, since a planted bug does not reach the program that such a test builds.
