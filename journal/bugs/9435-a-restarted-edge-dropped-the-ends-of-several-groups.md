# An edge that restarted in an outage of several groups dropped ends

**Found by** an independent check of the mends behind Envoy.

**How it showed.** 45,000 ends waited for two groups that were down. After a clean restart of the edge in that outage, 10,192 of them were counted as lost for want of room.

**Cause.** [Each owner](9404-one-tenants-ends-filled-the-queue-of-all.md) may take half of the room, and an owner goes by its group. An edge that has just started knows no groups, so it took all the ends for one owner's.

**Mend.** What an edge takes over has only to fit into the whole room. Each end moves to its true owner once the groups are known.

**Cost.** None was seen.

**Test.** `envoy.TestAnEdgeThatKnowsNoGroupsYetTakesOverTheEndsOfAll`.
