# 3533: A change of voters ended a fence

**Found by** an independent check of the operator's tools.

**How it showed.** A promoted cluster moved to other machines. The old region came back, was not stopped, and granted a spent budget again.

**Cause.** The fence was only in the promoted folder's file `standby`. New voters never got it, and a retired one overwrote it.

**Mend.** Fences have a file of their own, and voters tell their followers of them. Every later voter is a follower first.
In the replicated state they would need format 9, which a promotion does not bring, and a new command to end the calls.

In format 9 a voter that starts without a folder also asks the others. Having them answer its word that it has no folder failed the test, perhaps because it can get one before that word is heard.

**What remains.** In format 8 the fences end once every disk has been replaced in place. They also end with a restore, since a drill must not make such calls.

**Tests.** `TestAFenceOutlastsAChangeOfVoters`, `TestAFenceOutlastsTheReplacementOfEveryDisk`.

**Cost.** The old addresses are in each answer to a follower's heartbeat. Not measured.
