// The race detector makes this ten times slower, and it starts no goroutine.

//go:build !race

package checkpoint

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

var mixedSeeds = flag.Uint64("mixed-seeds", 1, "how many seeds TestEveryUseOfAFullStoreAtOnce runs")

// A full store trims its deltas and reuses their blocks. Meanwhile it crashes, rots, is backed up,
// serves a peer from a view that has grown old, and begins transfers of its own that it gives up.
func TestEveryUseOfAFullStoreAtOnce(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for seed := range *mixedSeeds {
		for variant := range 4 {
			mostlyTrimmed, threaded := variant%2 == 1, variant >= 2
			t.Run(fmt.Sprint(seed, mostlyTrimmed, threaded), func(t *testing.T) {
				n := newLargeNode(t)
				if threaded {
					n.history.threads, n.history.each = 3, sideBySide
					n = mustOpen(t, n.history, n.disk)
				}
				n.history.Rand = newHistory(seed).Rand
				m := &mixer{node: n, peer: mustOpen(t, n.history, n.disk.Clone())}
				uses := []func(){m.deltas, m.deltas, m.mergeSome, m.crash, m.serve, m.backUpAmidDeltas, m.beginTransfer, m.rotAndScrub}
				if mostlyTrimmed {
					uses = append(uses, m.fillUntilTrimmed, m.fillUntilTrimmed)
				}
				for range 80 {
					uses[n.history.IntN(len(uses))]()
					m.verify()
				}
			})
		}
	}
}

// A mixer puts a node to one use after another. Its peer fetches from it.
type mixer struct {
	*node
	peer *node
}

func (m *mixer) writeDelta() { m.history.write(m.history.Perm(largeKeys)[:largeDeltaKeys]...) }

func (m *mixer) delta() {
	if m.applied == m.history.last() {
		m.writeDelta()
	}
	m.apply()
	m.cut(m.history.IntN(30) == 0)
}

func (m *mixer) deltas() {
	for i := m.history.IntN(8); i > 0 && m.working(); i-- {
		m.delta()
	}
}

func (m *mixer) fillUntilTrimmed() {
	for !m.hasTrimmed() && m.working() {
		m.delta()
	}
}

func (m *mixer) mergeSome() {
	for i := m.history.IntN(20); i > 0 && m.working(); i-- {
		m.step()
	}
}

func (m *mixer) crash() {
	m.disk.FailAfter(1 + m.history.IntN(40))
	for m.working() {
		m.delta()
	}
	if !errors.Is(m.err, disktest.ErrCrashed) {
		m.t.Fatal(m.err, m.manager.Trouble())
	}
	seen := m.View()
	if m.disk.Kill(); m.history.IntN(3) > 0 {
		m.disk.Crash(m.history.Rand)
	}
	if m.node = mustOpen(m.t, m.history, m.disk); m.View().Head.ID < seen.Head.ID {
		m.t.Fatalf("the store had cut %d, and now has %d", seen.Head.ID, m.View().Head.ID)
	}
}

func (m *mixer) serve() {
	for range 6 {
		received, head := m.peer.View().Received(), m.View().Head.ID
		first := slices.Index(received, slices.Min(received))
		if received[first] >= head {
			m.peer.install()
			m.peer = m.peer.reopened()
			break
		}
		want := Want{First: first, End: first + 1, Since: received[first], Until: head}
		for want.End < m.Chunks && received[want.End] == want.Since {
			want.End++
		}
		if bundle, err := m.bundleAmidDeltas(want); err != ErrGone {
			check(m.t, err)
			check(m.t, m.peer.NewReader().Receive(bundle))
			m.peer.requireBound()
		}
	}
	m.peer.verify()
}

func (m *mixer) bundleAmidDeltas(want Want) (bundle []byte, err error) {
	bundler, err := m.NewReader().BeginBundle(want, 1<<20)
	check(m.t, err)
	for bundle == nil && err == nil {
		if m.history.IntN(4) == 0 {
			m.deltas()
		}
		bundle, _, err = bundler.Step(2 << 10)
	}
	return bundle, err
}

func (m *mixer) backUpAmidDeltas() {
	after := m.history.last()
	for m.history.write(); m.applied < m.history.last(); {
		m.apply()
		m.cut(m.applied == m.history.last())
	}
	var out bytes.Buffer
	err := m.backUp(&out, after, func() {
		if m.history.IntN(40) == 0 {
			m.delta()
		}
	})
	if err != ErrGone {
		check(m.t, err)
		m.requireState(out.Bytes(), after)
	}
}

func (m *mixer) beginTransfer() {
	donor := mustOpen(m.t, m.history, m.disk.Clone())
	m.writeDelta()
	m.writeDelta()
	donor.follow(m.history.last())
	for i := m.history.IntN(10); i > 0; i-- {
		m.fetchOne(donor, donor.applied)
	}
	if m.View().Hollow || m.history.IntN(4) == 0 {
		m.fetch(donor, donor.applied)
		m.install()
		check(m.t, m.err)
		m.node = m.reopened()
	}
}

func (m *mixer) rotAndScrub() {
	m.rot(m.history.IntN(m.Chunks / 2))
	m.mergeSome()
	m.scrub()
}
