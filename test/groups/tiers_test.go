package groups

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/books"
)

// meter sends each customer's commands in one pipeline, where any that passed another would get another reply.
func meter(t *testing.T, pipe redis.Pipeliner, customers int, round string, available int) {
	t.Helper()
	steps := []string{
		"TH.ACCOUNT SET c%d tier pro", "OK",
		"TH.BEGIN c%d/k " + round + " cost 3", fmt.Sprintf("[1  0 0 %d]", available-3),
		"TH.END c%d/k " + round + " cost 1", "1",
		"TH.CHARGE c%d/k ID " + round + " cost 1", fmt.Sprintf("[1  0 0 %d]", available-1),
	}
	pipe.Do(t.Context(), "TH.DEADLINE", 0)
	for i := range customers {
		for step := 0; step < len(steps); step += 2 {
			pipe.Do(t.Context(), words(fmt.Sprintf(steps[step], i))...)
		}
	}
	replies, err := pipe.Exec(t.Context())
	must(t, err)
	for i, reply := range replies[1:] {
		if got, want := text(reply.(*redis.Cmd)), steps[2*i%len(steps)+1]; got != want {
			t.Fatalf("%v: want %s", reply, want)
		}
	}
}

func countAccounts(t *testing.T, c *client.Client, filter client.Filter, afterFirst func()) (count int, err error) {
	for _, err := range c.Accounts().List(t.Context(), "", filter) {
		if err != nil {
			return count, err
		}
		if count++; count == 1 && afterFirst != nil {
			afterFirst()
		}
	}
	return count, nil
}

func TestAccountsSpreadOverGroupsThatShareTheirTiers(t *testing.T) {
	t.Parallel()
	const customers = 60
	config := threeGroups(1)
	c := localtest.New(t, config)
	c.Edges[0].Flags = append(c.Edges[0].Flags, "--announce", c.Edges[0].Addr)
	must(t, c.Start(localtest.Context(t)))
	edge, direct := connect(t, c.Edges[0]), dial(t, c.List(local.RESP))
	edge.expect("TH.TIER SET pro allowance 10 calls 5", "OK")
	meter(t, edge.Pipeline(), customers, "plain", 10)

	must(t, direct.Accounts().SetTier(t.Context(), "pro", client.Terms{"allowance": "20"}))
	hashing := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{c.Edges[0].Addr}, ReadTimeout: localtest.Timeout})
	defer hashing.Close()
	meter(t, hashing.Pipeline(), customers, "hashed", 19)

	for _, replica := range c.Replicas {
		group := connect(t, replica)
		group.expect("TH.TIER GET pro", "map[allowance:20 calls:5]")
		if own := strings.Count(group.ask("TH.ACCOUNT LIST c 0 CUSTOMERS"), "c"); own < customers/10 {
			t.Errorf("%s has %d customers", replica.Name, own)
		}
	}
	for _, lister := range []*client.Client{direct, dial(t, c.Edges[0].Addr)} {
		for filter, want := range map[client.Filter]int{{}: 2 * customers, client.Spent(10): customers, client.Spent(11): 0, client.Below(19): customers} {
			if got, err := countAccounts(t, lister, filter, nil); got != want || err != nil {
				t.Errorf("%v lists %d, and %v", filter, got, err)
			}
		}
	}

	// A change that has reached only one group is repaired, although no command asks for it.
	connect(t, c.Replicas[1]).expect("TH.TIER SET pro calls -", "OK", "TH.TIER SET new", "OK")
	for _, replica := range c.Replicas {
		connect(t, replica).await("TH.TIER GET pro", "map[allowance:20]")
		connect(t, replica).await("TH.TIER LIST", "[new pro]")
	}
	for cursor, more := any(0), true; more; more = cursor != "0" {
		page, err := edge.Do(t.Context(), "TH.PURGE", "ACCOUNTS", "c1/", cursor).Slice()
		must(t, err)
		cursor = page[0]
	}
	edge.expect("TH.CHARGE c1", "[0 unknown", "TH.CHARGE c10", "[1")
}

func TestAListingOfAccountsThatSpansASplitListsNoneTwice(t *testing.T) {
	t.Parallel()
	const customers = books.PageKeys
	c := localtest.Start(t, oneCluster(1))
	edge, behindEdge := connect(t, c.Edges[0]), dial(t, c.Edges[0].Addr)
	edge.expect("TH.TIER SET pro allowance 10", "OK")
	meter(t, edge.Pipeline(), customers, "before", 10)
	count, err := countAccounts(t, behindEdge, client.Filter{}, func() {
		follow(t, c, c.Replicas)
		tool(t, true, "now belong to", splitOf(c.Replicas[:1])...)
	})
	if !books.WasSplit(err) {
		t.Errorf("across a split it got %d paths, and %v", count, err)
	}
	if count, err := countAccounts(t, behindEdge, client.Customers(), nil); count != customers || err != nil {
		t.Errorf("after a split it got %d customers, and %v", count, err)
	}
	edge.expect("TH.TIER SET pro allowance 30", "OK")
	meter(t, edge.Pipeline(), customers, "after", 29)
}
