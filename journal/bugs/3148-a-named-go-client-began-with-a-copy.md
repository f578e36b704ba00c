# 3148. A named Go client began with a copy

**Who found it.** An independent check of the mends of groups.

**How it showed.** With `WithCluster`, two real edges and a drill's, the first debits went to the copy, which had answered first.

**The cause.** The name stood in for a majority, and a store's copies all bear it.

**The mend.** Among edges with groups, the name does only if half of the addresses lead to one copy, and none to another.

**The tests.** `session.TestAStoresNameAloneChoosesNoCopyOfIt`.

**The cost.** Such a client no longer starts with one edge of three. With one real edge and one drill's, it uses the first until the other answers.
