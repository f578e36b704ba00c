# 3213. A voter with a hung disk passed for healthy

**Who found it.** An independent check of the known rows.

**How it showed.** `status` said that three of three voted while one disk was frozen, and no spare replaced it. Stopping another replica stopped the service.

**The cause.** Writes through that replica succeed on the others' votes, and readiness asked nothing else. Healing asked only whether it was heard.

**The mend.** A sync that has lasted five seconds makes the replica `disk_stalled`, which `status` and the alerts already go by.
Its heartbeats stop saying that it votes after two seconds, while its beacons say that it may. Healing takes that difference for death, unless the replica is fetching.

**The test.** `sim.TestAVoterWhoseDiskHangsSaysSoAndIsReplaced`.

**The cost.** Its `/readyz` fails too, though it could still pass writes on. For a disk that hangs during a catch-up, see [3241](3241-a-hung-disk-passed-for-a-catch-up.md).
