package groups

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func backUpAlone(t *testing.T, p *local.Process) (file string) {
	t.Helper()
	file = filepath.Join(t.TempDir(), "alone")
	tool(t, true, "", "backup", file, "--alone", "--http", p.HTTP)
	return file
}

func restoreOf(p *local.Process, args ...string) []string {
	return append([]string{"restore", "--data", p.Dir, "--id", "0", "--peers", p.Peer}, args...)
}

func TestAGroupIsRestoredOnlyWithTheSplitsAndPlansOfThoseThatRunOn(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, threeGroups(1))
	edge, folder, lost := connect(t, c.Edges[0]), filepath.Join(t.TempDir(), "backup"), c.Replicas[0]
	edge.expect("TH.PLAN SET pro ALLOWANCE 100", "OK", "SET {f} 100", "OK") // in slot 3168
	tool(t, true, "", "backup", folder, "--http", c.List(local.HTTP))
	child := follow(t, c, c.Group(0))
	tool(t, true, "is done", splitOf(c.Group(0), "--slots", "0-3200")...)
	edge.expect("TH.PLAN SET pro ALLOWANCE 5", "OK")

	c.Edges[0].Kill() // or it would repair the plans
	must(t, lost.Wipe())
	restore := restoreOf(lost, folder, "--group", "0")
	tool(t, false, "may have been split", restore...)
	tool(t, false, "does not come from a split", append(restore, "--beside", filepath.Join(folder, "group-0.backup"))...)
	running := backUpAlone(t, c.Replicas[1]) + "," + backUpAlone(t, child[0])
	tool(t, false, "--beside names one", append(restore, "--beside", running, "--whole-store")...)
	tool(t, true, "with slots 3201-5460", append(restore, "--beside", running)...)
	must(t, errors.Join(lost.Start(), lost.WaitReady(localtest.Context(t))))
	connect(t, lost).expect("GET {f}", "WRONGGROUP", "EVAL return(redis.call('TH.SPEND',KEYS[1],50,'PLAN','pro')) 1 {b}", "[0 5")
}

func TestAChildIsRestoredBesideItsParent(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	child := follow(t, c, c.Replicas)[0]
	tool(t, true, "is done", splitOf(c.Replicas)...)
	own := backUpAlone(t, child)
	must(t, child.Wipe())
	tool(t, true, "with slots 8192-16383", restoreOf(child, own, "--alone", "--beside", backUpAlone(t, c.Replicas[0]))...)
}

func TestAParentThatIsRestoredInASplitDoesNotTakeItsChildForLost(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	parent, child := c.Replicas[0], follow(t, c, c.Replicas)
	cede(t, c.Replicas, child)
	file := backUpAlone(t, parent)
	must(t, parent.Wipe())
	tool(t, true, "", restoreOf(parent, file, "--alone", "--beside", backUpAlone(t, child[0]))...)
	lost := splitOf(c.Replicas, "--child-lost", "--to", follow(t, c, c.Replicas)[0].Peer)
	tool(t, false, "in --child-http", lost...)
	tool(t, false, "is not lost", append(lost, "--child-http", child[0].HTTP)...)
}

func awaitStandbysRecord(t *testing.T, standby *local.Process) {
	for ctx := localtest.Context(t); ; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(standby.Dir, "standby")); err == nil || ctx.Err() != nil {
			break
		}
	}
}

func TestAStandbyThatHasMissedASplitIsPromotedBesideTheChild(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	standby, child := follow(t, c, c.Replicas)[0], follow(t, c, c.Replicas)[0]
	awaitStandbysRecord(t, standby)
	standby.Kill()
	tool(t, true, "is done", splitOf(c.Replicas, "--to", child.Peer)...)
	c.Replicas[0].Kill()
	file := filepath.Join(t.TempDir(), "last")
	tool(t, true, "", "backup", file, "--salvage", standby.Dir)
	promote := []string{"promote", file, "--id", "0", "--peers", standby.Peer, "--data", standby.Dir}
	tool(t, false, "cannot tell whether its cluster has been split", promote...)
	tool(t, true, "with slots 0-8191", append(promote, "--beside", backUpAlone(t, child))...)
}

func TestABackupFromBeforeAFirstSplitIsNotRestoredUnasked(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	parent := c.Replicas[0]
	connect(t, parent).expect("SET {a} 70", "OK")
	before := backUpAlone(t, parent)
	child := follow(t, c, c.Replicas)[0]
	tool(t, true, "is done", splitOf(c.Replicas)...)
	must(t, parent.Wipe())
	tool(t, false, "cannot tell whether its cluster has been split", restoreOf(parent, before)...)
	if files, _ := os.ReadDir(parent.Dir); len(files) > 0 {
		t.Errorf("it has left %v", files)
	}
	restoreFrom(t, parent, before, "--beside", backUpAlone(t, child))
	connect(t, parent).expect("GET {a}", "WRONGGROUP")
}

func TestARestoredChildRepeatsNoEventsAndSaysThatSomeAreMissing(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	parent := c.Replicas[0]
	connect(t, parent).expect("SET {a} 1", "OK", "TH.DEBIT {a} 5", "[0 1]")
	before := backUpAlone(t, parent)
	first, err := dial(t, c.Edges[0].Addr).Events(t.Context(), client.EventQuery{})
	if err != nil || len(first.Events) != 1 {
		t.Fatalf("the first page is %+v: %v", first, err)
	}
	child := follow(t, c, c.Replicas)[0]
	tool(t, true, "is done", splitOf(c.Replicas)...)
	c.Edges[0].Kill()
	must(t, child.Wipe())
	lone := localtest.New(t, oneCluster(1)).Replicas[0]
	restoreFrom(t, lone, before, "--beside", backUpAlone(t, parent), "--child", "8192-16383")

	c.Edges[0].Replicas = parent.Addr + "/" + lone.Addr
	bringUp(t, c.Edges[0])
	edge := connect(t, c.Edges[0])
	edge.await("GET {a}", "1")
	edge.await("SET {b} 1", "OK")
	page, err := dial(t, c.Edges[0].Addr).Events(t.Context(), client.EventQuery{Cursor: first.Cursor})
	if err != nil || !page.Dropped || len(page.Events) > 0 {
		t.Errorf("the next page is %+v: %v", page, err)
	}
}

func TestALostChildIsMadeFromItsParentsBackupFromBeforeTheSplit(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	parent := c.Replicas[0]
	connect(t, parent).expect("SET {a} 70", "OK", "SET {b} 70", "OK", "TH.PLAN SET pro ALLOWANCE 100", "OK")
	before := backUpAlone(t, parent)
	child := follow(t, c, c.Replicas)[0]
	tool(t, true, "is done", splitOf(c.Replicas)...)
	connect(t, c.Edges[0]).expect("SET {b} 5", "OK", "TH.PLAN SET pro ALLOWANCE 5", "OK")
	c.Edges[0].Kill()
	must(t, child.Wipe())

	running := backUpAlone(t, parent)
	stranger := backUpAlone(t, localtest.Start(t, oneCluster(1)).Replicas[0])
	tool(t, false, "give --child 8192-16383", restoreOf(child, before, "--beside", running)...)
	tool(t, false, "exactly the slots", restoreOf(child, before, "--beside", running, "--child", "8192-9000")...)
	tool(t, false, "does not stem from", restoreOf(child, stranger, "--beside", running, "--child", "8192-16383")...)
	tool(t, false, "not from before", restoreOf(child, running, "--alone", "--beside", running, "--child", "8192-16383")...)
	lone := localtest.New(t, oneCluster(1)).Replicas[0]
	restoreFrom(t, lone, before, "--beside", running, "--child", "8192-16383")
	connect(t, lone).await("GET {a}", "70")
	connect(t, lone).expect("GET {b}", "WRONGGROUP", "TH.SPEND {a}plan 0 PLAN pro", "[1 5")

	c.Edges[0].Replicas = parent.Addr + "/" + lone.Addr
	bringUp(t, c.Edges[0])
	edge := connect(t, c.Edges[0])
	edge.await("GET {a}", "70")
	edge.expect("GET {b}", "5", "INCR {a}", "71")
	tool(t, true, "", "backup", filepath.Join(t.TempDir(), "both"), "--http", parent.HTTP+"/"+lone.HTTP)
}
