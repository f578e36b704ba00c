package groups

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestAWrongSetOfGroupsIsRefusedWithItsCause(t *testing.T) {
	c, other := localtest.Start(t, threeGroups(1)), localtest.Start(t, threeGroups(1))
	lone := localtest.Start(t, local.Config{Replicas: 1})
	first, second, third := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	for cause, set := range map[string][]*local.Process{
		"none of those given owns slots 5461-10921": {first, third},
		"none of those given owns slots 5461-16383": {first},
		"overlap":               {first, second, third, second},
		"belongs to store dev-": {first, second, other.Replicas[2]},
		"a cluster of its own":  {first, second, third, lone.Replicas[0]},
	} {
		var resp, http []string
		for _, p := range set {
			resp, http = append(resp, p.Addr), append(http, p.HTTP)
		}
		if _, err := client.Dial(localtest.Context(t), []string{strings.Join(resp, "/")}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("the Go client: got %v, want %s", err, cause)
		}
		if len(set) > 1 {
			tool(t, false, cause, "status", "--http", strings.Join(http, "/"))
			tool(t, false, cause, "backup", t.TempDir(), "--http", strings.Join(http, "/"))
		}
		edge := c.Edges[0]
		edge.Kill()
		edge.Replicas = strings.Join(resp, "/")
		must(t, edge.Start())
		g := connect(t, edge)
		g.await("INCR {b}", cause)
		g.await("DBSIZE", cause)
		g.await("INFO", "not_ready_reason:wrong_groups")
	}
	connect(t, first).expect("DBSIZE", "0")
}

func TestCommasInPlaceOfSlashesAreRefusedWithTheirCause(t *testing.T) {
	c := localtest.Start(t, threeGroups(1))
	edge := c.Edges[0]
	for _, slips := range []int{1, 2} {
		edge.Kill()
		edge.Replicas = strings.Replace(c.List(local.RESP), "/", ",", slips)
		must(t, edge.Start())
		connect(t, edge).await("GET {a}", "a slash between groups")
	}
	_, err := dial(t, strings.ReplaceAll(c.List(local.RESP), "/", " / ")).Incr(t.Context(), "{c}", 1)
	must(t, err)
}

func TestInitShowsItsSlotsAndRefusesPatterns(t *testing.T) {
	args := []string{"init", "--id", "0", "--peers", "127.0.0.1:1", "--data", t.TempDir(), "--store", "eu", "--slots", "1/3", "--together"}
	tool(t, false, `not "acme:*"`, append(args, "acme:*")...)
	tool(t, true, "slots 5461-10921 of store eu", append(args, "acme:,shop:")...)
}

func TestAStoreIsBackedUpAndRestoredWhole(t *testing.T) {
	c := localtest.Start(t, threeGroups(1))
	edge, folder := connect(t, c.Edges[0]), filepath.Join(t.TempDir(), "backup")
	for _, tag := range tags {
		edge.expect("SET "+tag+" 70", "OK")
	}
	tool(t, true, "GROUP 2 of store", "status", "--http", c.Edges[0].HTTP, "--wait", "60s")
	tool(t, true, "format 11 is in force", "activate", "11", "--http", c.List(local.HTTP))
	tool(t, false, "no group was changed", "activate", "99", "--http", c.Edges[0].HTTP)
	for _, list := range []string{c.Edges[0].HTTP, c.List(local.HTTP)} { // the second replaces the first
		tool(t, true, "slots 10922-16383", "backup", folder, "--http", list)
	}
	tool(t, true, "group-2.backup", "backup", folder, "--verify")
	tool(t, true, "expires\n{b},counter,70,,\n{c},counter,70,,\n{a},counter,70,,\n", "export", folder)

	config := threeGroups(3)
	config.Backup = folder
	restored := localtest.Start(t, config)
	connect(t, restored.Edges[0]).expect("DBSIZE", "3", "GET {a}", "70", "MGET {a} {b}", "CROSSSLOT")
	connect(t, restored.Replicas[0]).expect("GET {a}", "WRONGGROUP")
	restored.Kill()

	// One group is lost, and restored under the running edge.
	lost := c.Replicas[1]
	edge.expect("INCR {c}", "71", "INCR {a}", "71")
	must(t, lost.Wipe())
	restore := func(succeeds bool, part string, args ...string) {
		t.Helper()
		tool(t, succeeds, part, append([]string{"restore", "--id", "0", "--peers", lost.Peer, "--data", lost.Dir}, args...)...)
	}
	last, aside := filepath.Join(folder, "group-2.backup"), filepath.Join(folder, "aside")
	restore(false, "--group", folder)
	restore(false, "--group", folder, "--group", "3")
	restore(false, "is missing", filepath.Join(folder, "group-1.backup"))
	must(t, os.Rename(last, aside))
	restore(false, "owns slots 10922-16383", folder, "--group", "1")
	must(t, os.Link(aside, last))
	must(t, os.Link(aside, aside+".backup"))
	restore(false, "overlap", folder, "--group", "1")
	must(t, os.Remove(last))
	restore(true, "slots 5461-10921", folder, "--group", "1", "--beside", backUpAlone(t, c.Replicas[0]))
	must(t, c.Start(localtest.Context(t)))
	edge.await("GET {c}", "70")
	edge.expect("INCR {c}", "71", "GET {a}", "71")
}

func TestAGroupKeepsItsSlotsThroughNewDisksAndRestarts(t *testing.T) {
	config := threeGroups(3)
	config.Groups = 2
	c := localtest.Start(t, config)
	connect(t, c.Group(0)[0]).expect("TH.DEADLINE 0", "OK", "SET {b} 1", "OK")
	for _, p := range c.Group(0) {
		must(t, p.Wipe())
		must(t, c.Start(localtest.Context(t)))
		connect(t, p).expect("GET {b}", "1", "SET {a} 1", "WRONGGROUP")
	}
	c.Kill()
	must(t, c.Start(localtest.Context(t)))
	for _, p := range c.Group(0) {
		connect(t, p).expect("GET {b}", "1", "SET {a} 1", "WRONGGROUP")
	}
}
