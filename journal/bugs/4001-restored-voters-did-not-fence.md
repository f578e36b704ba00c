# 4001: Restored voters did not fence

**Found by** an independent check of the mend in [3533](3533-a-change-of-voters-ended-a-fence.md).

**How it showed.** One follower was promoted, and two other machines restored its file. The promoted one was lost, and the old cluster came back and went on granting.

**Cause.** Only followers, and in format 9 voters without a folder, were ever told of a fence.

**Mend.** A process that starts with fences tells each voter of them. One that starts on a folder which has never served asks.
The frame now goes to any voter whose *release* has format 9, so this holds in formats 7 and 8 too.

Telling each other all the time would be simpler. But then no operator could end the calls without stopping the whole cluster.

**What remains.** A voter that runs 0.2 learns of no fence until it has been upgraded, and another has restarted.

**Tests.** `TestVotersThatWereRestoredOrRefilledFenceToo`, which replaces `TestAFenceOutlastsTheReplacementOfEveryDisk` and leaves the refilled voter to fence alone. `TestUpgrades` does the same in format 8.

**Cost.** Eight small frames to each voter at such a start.
