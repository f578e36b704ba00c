package peer

import (
	"sync/atomic"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
)

var (
	ourName   = lineage.Name{Founding: 1, Cluster: 10}
	theirName = lineage.Name{Founding: 1, Cluster: 20}
)

// caller starts another process as replica 0 of a pair, which replica 1 does not dial.
func caller(t *testing.T, callee *node, c Config) *node {
	c.Addrs = []string{nowhere, callee.listener.Addr().String()}
	return start(t, c)
}

func (n *node) links(peer int) int {
	r := n.peer(peer).routes[live]
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.links)
}

func TestALinkEndsWhenItsOtherEndTurnsOutToBeForeign(t *testing.T) {
	t.Parallel()
	var toldCallee, toldCaller atomic.Bool
	a, b := startPair(t, Config{}, Config{Foreign: func(int, lineage.Name) { toldCallee.Store(true) }})
	a.SetName(ourName)
	b.SetName(ourName)
	intruder := caller(t, b, Config{Foreign: func(_ int, name lineage.Name) { toldCaller.Store(name == ourName) }})
	b.reaches(t, intruder) // it might be a replacement, with an empty disk

	intruder.SetName(theirName)
	eventually(t, "it is refused", func() bool { return toldCaller.Load() && b.logged("another cluster") > 0 && b.links(0) == 2 })
	b.reaches(t, a)
	if toldCallee.Load() {
		t.Error("a caller was taken for the replica at a peer's address")
	}
}

func TestNoCallerCutsOffTheReplicaWhoseIDItClaims(t *testing.T) {
	t.Parallel()
	a, b := startPair(t, Config{}, Config{})
	a.SetName(ourName)
	b.SetName(ourName)
	b.settle(t, 0)
	twin := caller(t, b, Config{})
	twin.SetName(ourName)
	b.reaches(t, twin)
	b.reaches(t, a)
}

func TestAnEmptyReplicaDoesNotLearnItsClusterFromACaller(t *testing.T) {
	t.Parallel()
	a, empty := startPair(t, Config{}, Config{})
	a.SetName(ourName)
	intruder := caller(t, empty, Config{})
	intruder.SetName(theirName)
	empty.reaches(t, intruder)
	intruder.Send(1, []byte("join us"))
	// The link is closed after the frame has been read.
	eventually(t, "all three links are up", func() bool { return empty.links(0) == 3 })
	intruder.Close()
	eventually(t, "the caller has gone", func() bool { return empty.links(0) == 2 })
	if got := empty.received(0); len(got) > 0 {
		t.Errorf("it took %q from a caller", got)
	}
	a.reaches(t, empty)
}

// An empty replica of another cluster may have this one's address by mistake.
func TestACallerWithoutANameIsNotHeard(t *testing.T) {
	t.Parallel()
	empty, a := startPair(t, Config{}, Config{})
	a.SetName(ourName)
	intruder := caller(t, a, Config{})
	a.reaches(t, intruder)
	intruder.Send(1, []byte("my disk is lost"))
	eventually(t, "all three links are up", func() bool { return a.links(0) == 3 })
	intruder.Close()
	eventually(t, "the caller has gone", func() bool { return a.links(0) == 2 })
	if got := a.received(0); len(got) > 0 {
		t.Errorf("it took %q from a caller", got)
	}
	empty.reaches(t, a)
}

func TestALoopbackAddressWithAZoneIsListenedAtAsItIs(t *testing.T) {
	if at := defaultListen("[::1%lo]:7000"); at != "[::1%lo]:7000" {
		t.Errorf("it listens at %q", at)
	}
}
