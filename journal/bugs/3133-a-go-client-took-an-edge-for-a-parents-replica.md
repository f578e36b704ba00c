# 3133. A Go client took an edge for a parent's replica

**Who found it.** An independent check of clients.

**How it showed.** A client had a cluster's replicas and an edge in its list. After a split it listed books twice.

**The cause.** The edge still bears the parent's name, and answers for the whole store.

**The mend.** With several groups, questions go only to links that have told of a group's own slots.

**The tests.** `groups.TestAGoClientWithAnEdgeAmongItsReplicasListsEachKeyOnce`.

**The cost.** None.
