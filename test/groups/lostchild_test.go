package groups

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// unfinishedSplit returns a parent and a child of one replica each. The child serves.
func unfinishedSplit(t *testing.T) (c *local.Cluster, parent, child *local.Process) {
	longtest.Mark(t)
	t.Parallel()
	c = localtest.Start(t, oneCluster(1))
	followers := follow(t, c, c.Replicas)
	cede(t, c.Replicas, followers)
	connect(t, followers[0]).await("SET {a} 70", "OK")
	return c, c.Replicas[0], followers[0]
}

// addFollower starts no other process.
func addFollower(t *testing.T, c *local.Cluster, voter *local.Process) *local.Process {
	t.Helper()
	followers, err := c.AddFollowers([]*local.Process{voter}, 1)
	must(t, err)
	bringUp(t, followers[0])
	return followers[0]
}

func bringUp(t *testing.T, p *local.Process) {
	t.Helper()
	must(t, p.Start())
	must(t, p.WaitReady(localtest.Context(t)))
}

// replaceChild leaves the split unfinished.
func replaceChild(t *testing.T, c *local.Cluster, lost *local.Process) (next *local.Process) {
	lost.Kill()
	next = addFollower(t, c, c.Replicas[0])
	cede(t, c.Replicas, []*local.Process{next}, "--child-lost")
	connect(t, next).await("SET {a} 70", "OK")
	return next
}

func expectToBeStopped(t *testing.T, lost *local.Process) {
	t.Helper()
	must(t, lost.Start())
	for ctx := localtest.Context(t); !strings.Contains(lost.LogTail(20), "has given its slots to others"); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("%s is not stopped", lost.Name)
		}
	}
}

func restoreFrom(t *testing.T, p *local.Process, file string, flags ...string) {
	t.Helper()
	must(t, p.Wipe())
	tool(t, true, "", append(restoreOf(p, file, "--alone"), flags...)...)
	bringUp(t, p)
}

func TestEveryLostChildIsStopped(t *testing.T) {
	c, _, first := unfinishedSplit(t)
	second := replaceChild(t, c, first)
	replaceChild(t, c, second)
	expectToBeStopped(t, first) // before the second runs, which would stop it too
	expectToBeStopped(t, second)
}

func TestARestoredParentStopsItsLostChild(t *testing.T) {
	c, parent, child := unfinishedSplit(t)
	child.Kill()
	restoreFrom(t, parent, backUpAlone(t, parent), "--whole-store")
	next := addFollower(t, c, parent)
	lost := splitOf(c.Replicas, "--child-lost", "--to", next.Peer, "--child-http")
	tool(t, false, "Unless this is a drill", append(lost, next.HTTP)...)
	tool(t, true, "is done", append(lost, child.HTTP)...)
	expectToBeStopped(t, child)
}

func TestAParentIsRestoredBesideTheSuccessorOfItsChild(t *testing.T) {
	c, parent, first := unfinishedSplit(t)
	file := backUpAlone(t, parent)
	second := replaceChild(t, c, first)
	connect(t, c.Edges[0]).await("GET {a}", "70") // a restored parent no longer says where its child is
	restoreFrom(t, parent, file, "--beside", backUpAlone(t, second))
	tool(t, true, "is done", splitOf(c.Replicas, "--child-http", second.HTTP)...)

	restoreFrom(t, parent, file, "--beside", backUpAlone(t, second))
	tool(t, false, "keeps no keys for a child", splitOf(c.Replicas, "--child-lost")...)
}

func TestAChildNeitherMovesNorSplitsUntilItIsReleased(t *testing.T) {
	c, _, child := unfinishedSplit(t)
	move := []string{"members", "set", addFollower(t, c, child).Peer, "--http", child.HTTP}
	tool(t, false, "the split that made this group is unfinished", move...)
	tool(t, false, "the split that made this group is unfinished", splitOf([]*local.Process{child})...)
	tool(t, true, "is done", splitOf(c.Replicas)...)
	tool(t, true, "", move...)
}

func TestAChildThatIsRestoredFromBeforeItsReleaseIsReleasedAgain(t *testing.T) {
	c, parent, child := unfinishedSplit(t)
	file := backUpAlone(t, child)
	tool(t, true, "is done", splitOf(c.Replicas)...)
	child.Kill()
	released := localtest.Start(t, oneCluster(1)).Replicas[0]
	restoreFrom(t, released, file, "--beside", backUpAlone(t, parent))
	if s, err := released.Status(t.Context()); err != nil || s.Split != "" {
		t.Errorf("beside the parent that has released it, its split is %q: %v", s.Split, err)
	}
	released.Kill()
	other, restored := restoreChild(t, file, "--whole-store")
	tool(t, false, "this group in --child-http", "status", "--http", restored.HTTP)
	move := []string{"members", "set", addFollower(t, other, restored).Peer, "--http", restored.HTTP}
	tool(t, false, "the split that made this group is unfinished", move...)
	leadEdgeTo(t, c, restored)
	tool(t, true, "is done", splitOf(c.Replicas, "--child-http", restored.HTTP)...)
	tool(t, true, "", move...)
}

// restoreChild puts the child's backup on a new machine, and waits until that has founded its cluster.
func restoreChild(t *testing.T, file string, flags ...string) (c *local.Cluster, restored *local.Process) {
	t.Helper()
	c = localtest.New(t, oneCluster(1))
	restored = c.Replicas[0]
	must(t, restored.Wipe())
	tool(t, true, "", append(restoreOf(restored, file, "--alone"), flags...)...)
	must(t, restored.Start())
	awaitReason(t, restored, health.Unreleased)
	return c, restored
}

func awaitReason(t *testing.T, p *local.Process, reason health.Reason) {
	t.Helper()
	for ctx := localtest.Context(t); ; time.Sleep(10 * time.Millisecond) {
		s, err := p.Status(ctx)
		if s.NotReady == reason {
			return
		} else if s.Ready || ctx.Err() != nil {
			t.Fatalf("%s should be %s, and is %q (%v)", p.Name, reason, s.NotReady, err)
		}
	}
}

func TestARestoredChildServesNothingBesideItsSuccessor(t *testing.T) {
	c, parent, child := unfinishedSplit(t)
	file := backUpAlone(t, child)
	child.Kill()
	_, restored := restoreChild(t, file, "--beside", backUpAlone(t, parent))
	replaceChild(t, c, child)
	tool(t, true, "is done", splitOf(c.Replicas)...)
	connect(t, restored).await("SET {a} 70", "unreleased")
	for _, listing := range []string{"DBSIZE", "SCAN 0", "SCAN 1", "FLUSHALL"} {
		if got := connect(t, restored).ask(listing); !strings.Contains(got, "unreleased") {
			t.Errorf("%s gets %s", listing, got)
		}
	}
	tool(t, false, "unavailable", "backup", t.TempDir(), "--http", parent.HTTP+"/"+restored.HTTP)
	tool(t, true, "{a},counter,70", "export", backUpAlone(t, restored))
}

func TestARestoredChildServesOnceItsSplitHasEnded(t *testing.T) {
	c, parent, child := unfinishedSplit(t)
	file := backUpAlone(t, child)
	child.Kill()
	_, restored := restoreChild(t, file, "--beside", backUpAlone(t, parent))
	tool(t, false, "the new group is not lost", splitOf(c.Replicas, "--child-lost", "--child-http", restored.HTTP)...)
	leadEdgeTo(t, c, restored)
	tool(t, true, "is done", splitOf(c.Replicas, "--child-http", restored.HTTP)...)
	connect(t, restored).await("GET {a}", "70")
}
