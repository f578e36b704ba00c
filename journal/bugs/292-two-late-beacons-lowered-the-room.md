# Two late beacons lowered the room

**How it showed.** [Entry 129](../129-a-tenant-at-its-limit.md) left it open. After a replica has restarted with larger bounds, two late beacons in a row from its old process made a peer go by the old ones for a moment, and answer `OOM`.

**Cause.** A process counted as running if it had sent two beacons in a row.

**The mend.** When a peer's process is heard again after another, one of the two is gone. Each must then echo a beacon that was sent since, before it can lower the room. A process that is gone cannot.

**Test.** `TestAnyNumberOfLateBeaconsLeaveTheRoom`.

**Cost.** After a late beacon, lowered bounds count one round trip later.
