# 4805. A reserve was granted, and took nothing

**Found by** an independent check of the mends, as a hole in [4712](4712-a-reserve-behind-its-own-settle.md).

**How it showed.** In a nearly full share, a transaction had a settle of nothing under `TH.ONCE`, and then a reserve under that name. The reserve was answered as granted, but the balance stayed whole and no hold opened.

**Cause.** The second run spared every tombstone in its draft, but left only bare settles out of its commit. The machine ran the one under an id, made its tombstone, and refused the reserve.

**Mend.** A draft spares a tombstone only while it runs a settle that it leaves out. All else runs as it will in the machine.

**Test.** `TestAScriptThatHadNoRoomSeesTheTombstoneOfASettleUnderAnID`. **Cost.** None.
