# 3110. A starting edge charged another store

**Who found it.** An independent check of the known issues.

**How it showed.** An edge's list had another store's group by mistake. It started while its own was down, and acknowledged a debit in the other store.

**The cause.** The first group to be heard named the store.

**The mend.** A router uses a store only if `--cluster` names it, or once more than half of the listed groups have borne its name. A silent group counts if one that was heard names its address as a child's.
That is the rule by which a cluster is chosen among addresses. To wait for all groups would be safer still, but then no edge could start while any is down.

**The tests.** `route.TestAStoreMustBeNamedOrHaveMostOfTheList`.

**The cost.** Without `--cluster`, an edge that starts while half of its groups are down serves nothing until one is back. Running edges are not affected.
