# 4007: A restored copy spoke for another cluster

**Found by** an independent check of the operator's tools.

**How it showed.** A split's child still had its parent in `--replicas-http`, and was restored. Through the child's address, `status` then showed the parent, and `activate` changed the parent. A drill's copy would do so to production.

**Cause.** Until its voters change, a replica builds its view from that flag. It never compared the answers with its own name.

**Mend.** It refuses to give a view in which only other clusters have answered, and names the flag.

**Test.** `TestADrillsCopyDoesNotSpeakForTheClusterInItsSettings`.

**Cost.** None.
