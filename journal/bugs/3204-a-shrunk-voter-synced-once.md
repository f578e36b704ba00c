# 3204. A shrunk voter synced only once

**Who found it.** Two independent checks, of disks and of changes of members.

**How it showed.** Three voters were shrunk to one. It lost power just after a write, of which two pages then rotted. It started without that write, and reported nothing.

**The cause.** The log could be allowed one sync for a write, and that was never taken back.

**The mend.** Each write says whether it may. See [3230](../3230-what-follows-from-a-seat.md).

**The test.** `sim.TestAVoterThatIsLeftAloneSyncsAsOftenAsOneThatStartsAlone`.

**The cost.** That voter syncs twice from the change on, and not only from its next start.
