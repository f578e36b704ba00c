package groups

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestChangesOfAPlanAtOnceLeaveTheGroupsAlike(t *testing.T) {
	config := threeGroups(1)
	config.Edges = 2
	c := localtest.Start(t, config)
	one, other := connect(t, c.Edges[0]), connect(t, c.Edges[1])
	for round := range 60 {
		rival, answer := fmt.Sprint("TH.PLAN SET pro ALLOWANCE ", 1000+round), "OK"
		if round%3 == 2 {
			rival, answer = "TH.PLAN DEL pro", "1"
		}
		var first, second string
		var changes sync.WaitGroup
		changes.Go(func() { first = one.ask(fmt.Sprint("TH.PLAN SET pro ALLOWANCE ", round)) })
		second = other.ask(rival)
		changes.Wait()
		if got := one.ask("TH.PLAN GET pro"); first == "OK" && second == answer && strings.Contains(got, "different versions") {
			t.Fatalf("round %d: %s", round, got)
		}
	}
}

func TestARestoredGroupGetsTheChangesOfPlansThatItHasMissed(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, threeGroups(1))
	edge, folder, lost := connect(t, c.Edges[0]), filepath.Join(t.TempDir(), "backup"), c.Replicas[0]
	edge.expect("TH.PLAN SET cut ALLOWANCE 100", "OK", "TH.PLAN SET ended ALLOWANCE 1", "OK")
	tool(t, true, "", "backup", folder, "--http", c.List(local.HTTP))
	edge.expect("TH.PLAN SET cut ALLOWANCE 5", "OK", "TH.PLAN DEL ended", "1", "TH.PLAN SET new ALLOWANCE 7", "OK")

	c.Edges[0].Kill()
	lost.Kill()
	must(t, os.RemoveAll(lost.Dir))
	tool(t, true, "", "restore", folder, "--group", "0", "--data", lost.Dir, "--id", "0", "--peers", lost.Peer, "--whole-store") // which is untrue
	must(t, errors.Join(lost.Start(), lost.WaitReady(localtest.Context(t))))
	backwards := c.Replicas[2].HTTP + "/" + c.Replicas[1].HTTP + "/" + lost.HTTP
	tool(t, true, "groups 0 and 1 have different plans", "status", "--http", backwards)

	must(t, c.Start(localtest.Context(t)))
	restored := connect(t, lost)
	restored.await("TH.SPEND {b} 0 PLAN cut", "[1 5 ")
	restored.await("TH.SPEND {b} 0 PLAN new", "[1 7 ")
	restored.await("TH.SPEND {b} 0 PLAN ended", "ERR no plan")
	connect(t, c.Replicas[1]).expect("TH.SPEND {c} 0 PLAN ended", "ERR", "TH.LIST PLANS ended 0", "[0 []]")
}

func TestPlansAreRepairedWhileTheFirstGroupIsDown(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, threeGroups(1))
	c.Replicas[0].Kill()
	connect(t, c.Replicas[1]).expect("TH.PLAN SET pro ALLOWANCE 5", "OK")
	connect(t, c.Replicas[2]).await("TH.SPEND {a} 0 PLAN pro", "[1 5 ")
}

func TestAHoldThatWasOpenAtASplitIsForgottenOnceItIsClosed(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	edge := connect(t, c.Edges[0])
	edge.expect("SET {a} 70", "OK", "TH.HOLD call 600000 DEBIT {a} 5", "[1", "SET {b}kept 70", "OK", "TH.HOLD kept 600000 DEBIT {b}kept 5", "[1")
	edge.expect("SET {a}moved 70", "OK", "TH.HOLD {b}name 600000 DEBIT {a}moved 5", "[1")
	follow(t, c, c.Replicas)
	tool(t, true, "The split is done", splitOf(c.Replicas)...)
	edge.expect("TH.FORGET call", "ERR", "TH.CLOSE call DEBIT {a} 5", "[1", "TH.FORGET call", "1")
	connect(t, c.Replicas[0]).expect("TH.LIST IDS call 0", "[0 []]")
	edge.expect("TH.ONCE call 60000 INCR {b}", "1")

	edge.expect("TH.CLOSE kept DEBIT {b}kept 5", "[1", "TH.HOLD kept 60000 DEBIT {a} 5", "[1", "GET {a}", "60")
	edge.expect("SET {b}own 70", "OK", "EVAL return(redis.pcall('TH.CLOSE','{b}name','DEBIT',KEYS[1],10)) 1 {b}own", "[0 [1 60]]", "GET {b}own", "60")
	c.Kill()
	must(t, c.Start(localtest.Context(t)))
	connect(t, c.Edges[0]).expect("TH.CLOSE kept DEBIT {a} 1", "[1", "GET {a}", "64", "TH.ONCE call 60000 INCR {b}", "1")
}

func TestAScriptSpendsByNoOldPlan(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, threeGroups(1))
	edge := connect(t, c.Edges[0])
	edge.expect("TH.PLAN SET pro ALLOWANCE 100", "OK")
	file := backUpAlone(t, c.Replicas[0])
	edge.expect("TH.PLAN SET pro ALLOWANCE 5", "OK")
	c.Edges[0].Kill()
	restoreFrom(t, c.Replicas[0], file, "--whole-store") // which is untrue, and leaves it as a promotion would
	bringUp(t, c.Edges[0])
	edge = connect(t, c.Edges[0])
	edge.await("EVAL return(redis.call('SET',KEYS[1],0)) 1 {b}runs", "OK")
	edge.await("EVAL redis.call('INCR',KEYS[2])return(redis.pcall('TH.SPEND',KEYS[1],50,'PLAN','pro')) 2 {b} {b}runs", "[0 5 ")
	edge.expect("GET {b}runs", "1")
}

func TestARewindKeepsTheVersionsOfPlansThatComeFromBeside(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, threeGroups(1))
	edge := connect(t, c.Edges[0])
	edge.expect("TH.PLAN SET pro ALLOWANCE 100", "OK")
	older := backUpAlone(t, c.Replicas[1])
	edge.expect("TH.PLAN SET pro ALLOWANCE 5", "OK")
	c.Edges[0].Kill()
	restoreFrom(t, c.Replicas[0], backUpAlone(t, c.Replicas[0]), "--rewind", "1h", "--beside", backUpAlone(t, c.Replicas[1]))
	restoreFrom(t, c.Replicas[1], older, "--whole-store")
	c.Replicas[2].Kill()
	must(t, c.Edges[0].Start())
	connect(t, c.Replicas[1]).await("TH.SPEND {c} 0 PLAN pro", "[1 5 ")
}

func TestARestoredGroupKeepsThePlansThatItsNeighbourHasMissed(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, threeGroups(1))
	edge := connect(t, c.Edges[0])
	edge.expect("TH.PLAN SET pro ALLOWANCE 100", "OK", "TH.PLAN SET ended ALLOWANCE 1", "OK")
	older := backUpAlone(t, c.Replicas[1])
	edge.expect("TH.PLAN SET pro ALLOWANCE 5", "OK", "TH.PLAN SET new ALLOWANCE 7", "OK", "TH.PLAN DEL ended", "1")
	c.Edges[0].Kill()
	restoreFrom(t, c.Replicas[0], backUpAlone(t, c.Replicas[0]), "--beside", older)
	connect(t, c.Replicas[0]).expect("TH.SPEND {b} 0 PLAN pro", "[1 5", "TH.SPEND {b} 0 PLAN new", "[1 7", "TH.SPEND {b} 0 PLAN ended", "ERR no plan")
}

// missAChange leaves the last changes in the first group alone, and returns a backup of each. The second's is the later.
func missAChange(t *testing.T) (c *local.Cluster, files []string) {
	longtest.Mark(t)
	t.Parallel()
	config := threeGroups(1)
	config.Groups = 2
	c = localtest.Start(t, config)
	connect(t, c.Edges[0]).expect("TH.PLAN SET pro ALLOWANCE 100", "OK", "TH.TIER SET pro allowance 100", "OK")
	c.Edges[0].Kill()
	connect(t, c.Replicas[0]).expect("TH.PLAN SET pro ALLOWANCE 5", "OK", "TH.TIER SET pro allowance 5", "OK", "TH.TIER SET new allowance 7", "OK")
	for _, p := range c.Replicas {
		files = append(files, backUpAlone(t, p))
	}
	return c, files
}

func TestARewindOfTheWholeStoreKeepsTheNewestPlansAndTiers(t *testing.T) {
	c, files := missAChange(t)
	for i, p := range c.Replicas {
		restoreFrom(t, p, files[i], "--whole-store", "--rewind=1h")
	}
	bringUp(t, c.Edges[0])
	for _, p := range c.Replicas {
		connect(t, p).await("TH.TIER GET pro", "map[allowance:5]")
	}
	connect(t, c.Replicas[1]).await("TH.SPEND {a} 0 PLAN pro", "[1 5 ")
}

func TestARewoundGroupKeepsThePlansAndTiersThatItsNeighbourHasMissed(t *testing.T) {
	c, files := missAChange(t)
	restoreFrom(t, c.Replicas[0], files[0], "--beside", files[1], "--rewind=1h")
	connect(t, c.Replicas[0]).expect("TH.TIER GET new", "map[allowance:7]", "TH.TIER GET pro", "map[allowance:5]", "TH.SPEND {b} 0 PLAN pro", "[1 5")
}

// The abandoned change is made last, so that it has the later time, as it would if that time were ahead.
func TestAChangeAfterARewindOutranksALaterBackupOfTheAbandonedStore(t *testing.T) {
	c, files := missAChange(t)
	for range 2 { // a second rewind finds the lead of the first
		restoreFrom(t, c.Replicas[0], files[0], "--whole-store", "--rewind=1h")
		files[0] = backUpAlone(t, c.Replicas[0])
	}
	connect(t, c.Replicas[0]).expect("TH.PLAN SET pro ALLOWANCE 7", "OK")
	connect(t, c.Replicas[1]).expect("TH.PLAN SET pro ALLOWANCE 900", "OK")
	restoreFrom(t, c.Replicas[1], backUpAlone(t, c.Replicas[1]), "--whole-store", "--rewind=1h")
	bringUp(t, c.Edges[0])
	connect(t, c.Replicas[1]).await("TH.SPEND {a} 0 PLAN pro", "[1 7 ")
}
