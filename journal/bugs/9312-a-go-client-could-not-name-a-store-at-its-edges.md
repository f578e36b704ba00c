# A Go client could not name a store at its edges

**Who found it.** An independent check of the clients and connectors.

**How it showed.** The guides say to point the Go client at edges, and to give it `WithCluster`. For a store that was founded with groups, the store's name gave `ErrInvalid`, and a group's name waited for ever. So with one of two edges down, the program could not start.

**The cause.** With one list of addresses, only a cluster's name of 16 digits was taken. Such edges answer under a hash of the store's name, which no tool shows.

**The mend.** A Go client takes any other name for a store's, and uses only servers that bear its hash. An edge still refuses such a name for one list, since that can only be a mistake.

**Test.** `groups.TestAGoClientNamesAStoreAtItsEdges`.
