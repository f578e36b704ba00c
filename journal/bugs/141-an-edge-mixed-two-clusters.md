# An edge mixed two clusters

**How it showed.** One of an edge's five addresses led to a replica of another cluster. A budget of 1,000 granted 1,407, and nothing was logged. The Go client shares the code. `backup` would have saved whichever cluster came first in its list.

**Cause.** A replica did not tell its callers which cluster it was in.

**Mend.** Every pong carries the cluster's name. A client uses the cluster that more than half of its addresses lead to, and logs the others (`session/cluster.go`). An address that is down counts for the cluster that it last led to, so a running client still needs only one replica. If the majority moves to another cluster, as after a restore, whatever was in flight is answered `UNKNOWN`, and new sessions begin. An edge that moves closes the connections of its own Go clients, so that they do the same.

`status` shows a foreign address as an error. `backup` and `activate` leave it out.

**Tests.** `session/onecluster_test.go`, `status.TestAViewNeverMixesTwoClusters` and `server.TestAnAddressOfAnotherClusterIsLeftOut`.

**Cost.** An edge or a Go client that starts must reach more than half of its addresses, where one used to do. `backup` and `activate` first ask every address, which takes as long as `status` if one is silent. Ten bytes in each pong. The effect on speed was not measured.

**The attack.** It found no way to mix two clusters. With two addresses, one wrong and one down, a client sees just what it does with one right and one down, and
at first it served in both cases.

**Two addresses.** No rule can serve in the one case and not in the other, so the right answer wins: half is no longer enough, for `backup` and `activate` either.
What keeps both is to tell the client what it cannot see. With `--cluster` or `WithCluster` it starts with any one address of that cluster, and never uses another.
The cost is that without a name, a client of two edges cannot start while one is down. `TestHalfOfTheAddressesAreWrongAndTheRestAreDown` failed before, and
`TestAClientThatKnowsItsClusterNeedsOneAddressAndFollowsNoMajority` tests the name.

**A second attack** read the rule for even lists, and found no document, example or deployment that gives a client two addresses.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
