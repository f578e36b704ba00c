package groups

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestAScanDoesNotEndAtAnEdgeThatKnowsOfFewerGroups(t *testing.T) {
	t.Parallel()
	const inFourthGroup = 3 << 45
	connect(t, localtest.Start(t, threeGroups(1)).Edges[0]).expect(fmt.Sprint("SCAN ", inFourthGroup), "TRYAGAIN:")
}

func TestAnUnfinishedSplitIsExportedOnceAndKeepsALivingChild(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	edge, child := connect(t, c.Edges[0]), follow(t, c, c.Replicas)
	edge.expect("TH.PLAN SET pro ALLOWANCE 10 EVERY 3150000000000", "OK", "TH.SPEND {a}month 1 PLAN pro", "[1", "SET {b} 1", "OK",
		"SET {a} 70", "OK", "TH.RESERVE {a} h 5 600000", "[1", "TH.HOLD call 600000 DEBIT {a} 5", "[1")
	impatient := splitOf(c.Replicas, "--slots", "8192-16383", "--wait", "1ns")
	for began, out := time.Now(), ""; !strings.Contains(out, "the old one keeps them"); out = tool(t, false, "", impatient...) {
		if time.Since(began) > localtest.Timeout {
			t.Fatal(out)
		}
	}
	edge.await("GET {a}", "60")
	edge.expect("INCR {a}", "61", "TH.SPEND {a}month 1 PLAN pro", "[1", "DBSIZE", "2")

	folder := filepath.Join(t.TempDir(), "backup")
	tool(t, true, "", "backup", folder, "--http", c.Replicas[0].HTTP+"/"+child[0].HTTP)
	exported := tool(t, true, "{a},counter,61", "export", folder)
	for row, want := range map[string]int{"{a},counter": 1, "{a},hold": 2, "{a}month,books": 1, "{b},counter": 1} {
		if strings.Count(exported, row) != want {
			t.Errorf("want %d of %s in:\n%s", want, row, exported)
		}
	}

	follow(t, c, c.Replicas)
	tool(t, false, "is not lost", splitOf(c.Replicas, "--child-lost")...)
	edge.expect("GET {a}", "61")
}

func TestABackupWithTheAddressesFromBeforeASplitFails(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	connect(t, c.Edges[0]).expect("SET {a} 1", "OK", "SET {b} 1", "OK")
	file := filepath.Join(t.TempDir(), "nightly")
	nightly := []string{"backup", file, "--http", c.Replicas[0].HTTP}
	tool(t, true, "2 keys", nightly...)
	follow(t, c, c.Replicas)
	tool(t, true, "is done", splitOf(c.Replicas, "--slots", "8192-16383")...)
	tool(t, false, "owns slots 8192-16383", nightly...)
	tool(t, true, "2 keys", "backup", file, "--verify")
	tool(t, true, "with slots 0-8191", append(nightly, "--alone")...)
}

func TestOldAddressesLeadToAChildWhoseVotersHaveAllChanged(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	child := follow(t, c, c.Replicas)
	tool(t, true, "--peers "+child[0].Peer, splitOf(c.Replicas)...)
	tool(t, true, "", "members", "set", follow(t, c, child)[0].Peer, "--http", child[0].HTTP)
	c.Edges[0].Kill()
	must(t, c.Start(localtest.Context(t)))
	connect(t, c.Edges[0]).await("SET {a} 1", "OK")
}

// A cursor has only the low bits of its date, so half of all old ones seem to be from the future.
func TestAnOldCursorGetsItsPage(t *testing.T) {
	t.Parallel()
	const date = 5000 << 31
	connect(t, localtest.Start(t, threeGroups(1)).Edges[0]).await(fmt.Sprint("SCAN ", date+1), "[]]")
}

func TestAGoClientWithAnEdgeAmongItsReplicasListsEachKeyOnce(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	goClient := dial(t, c.Edges[0].Addr+","+c.Replicas[0].Addr)
	connect(t, c.Edges[0]).expect("TH.PLAN SET pro ALLOWANCE 10", "OK", "TH.SPEND {a} 1 PLAN pro", "[1", "TH.SPEND {b} 1 PLAN pro", "[1")
	follow(t, c, c.Replicas)
	tool(t, true, "is done", splitOf(c.Replicas, "--slots", "8192-16383")...)
	rows := 0
	for _, err := range goClient.Books(t.Context(), "", time.Time{}) {
		must(t, err)
		rows++
	}
	if rows != 2 {
		t.Errorf("it lists %d rows", rows)
	}
}

func TestAParentIsRestoredFromBeforeItsSplitBesideItsChild(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	edge, parent := connect(t, c.Edges[0]), c.Replicas[0]
	old, ofChild := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "child")
	edge.expect("SET {a} 100", "OK", "SET {b} 1", "OK")
	edge.expect("TH.PLAN SET ended ALLOWANCE 1", "OK")
	tool(t, true, "", "backup", old, "--http", parent.HTTP)
	edge.expect("TH.PLAN DEL ended", "1", "TH.PLAN SET new ALLOWANCE 7", "OK")
	child := follow(t, c, c.Replicas)
	tool(t, true, "is done", splitOf(c.Replicas, "--slots", "8192-16383")...)
	edge.expect("TH.DEBIT {a} 30", "[1 70]")

	parent.Kill()
	must(t, os.RemoveAll(parent.Dir))
	tool(t, true, "", "backup", ofChild, "--alone", "--http", child[0].HTTP)
	restore := []string{"restore", old, "--data", parent.Dir, "--id", "0", "--peers", parent.Peer, "--beside"}
	tool(t, false, "is no group", append(restore, old)...)
	stranger := backUpAlone(t, localtest.Start(t, oneCluster(1)).Replicas[0])
	tool(t, false, "split from another cluster", restoreOf(parent, stranger, "--beside", ofChild)...)
	tool(t, true, "with slots 0-8191", append(restore, ofChild)...)
	must(t, c.Start(localtest.Context(t)))
	edge.await("GET {b}", "1")
	edge.await("DBSIZE", "2")
	edge.expect("GET {a}", "70")
	connect(t, parent).expect("GET {a}", "WRONGGROUP", "TH.SPEND {b} 0 PLAN ended", "ERR", "TH.SPEND {b}x 0 PLAN new", "[1 7")
}
