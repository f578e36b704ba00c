package edge

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// countedGroup has ten keys, and takes its next Presence as they are counted.
type countedGroup struct {
	*submittest.Backend
	now  atomic.Pointer[submit.Presence]
	next *submit.Presence
}

func (g *countedGroup) Keys(context.Context) (int64, error) {
	g.now.Store(g.next)
	return 10, nil
}

func serveCounted(t *testing.T, first, next *submit.Presence) string {
	g := &countedGroup{Backend: submittest.New(submittest.Options{}), next: next}
	g.now.Store(first)
	s := &native.Server{Backend: g, Browser: g, Ready: always, Presence: g.now.Load, Buffers: share.NewPool(1 << 20)}
	return serve(t, g, always, resp.Config{Native: s.Serve})
}

func TestACountThatBringsNewsOfASplitTakesInTheChild(t *testing.T) {
	const born = 4
	store := slot.Store{Name: "eu", Origin: 7}
	child := &submit.Presence{Cluster: slot.ChildName(7, born), Serves: true,
		Ownership: &slot.Ownership{Store: store, Version: 5, Born: born, Ranges: slot.Set{slot.Part(1, 2)}}}
	parent := &slot.Ownership{Store: store, Version: 6, Ranges: slot.Set{slot.Part(0, 2)},
		Children: []slot.Child{{Born: born, State: slot.Released, Ranges: child.Ownership.Ranges, Addresses: []string{serveCounted(t, child, child)}}}}
	e := start(t, uplink.Config{Replicas: []string{serveCounted(t, &submit.Presence{Cluster: 7, Serves: true}, &submit.Presence{Cluster: 7, Serves: true, Ownership: parent})}})
	waitUntilUsable(t, e)
	if keys, err := e.Uplink.Keys(t.Context()); keys != 20 && err != uplink.ErrGroupDown {
		t.Errorf("it counts %d keys: %v", keys, err)
	}
}

func (g *countedGroup) Scan(context.Context, uint64, int) (uint64, [][]byte, error) {
	g.now.Store(g.next)
	return 0, nil, nil
}

func TestAScanDoesNotEndAtAnEdgeThatHasMissedTheSplitOfAnEarlierGroup(t *testing.T) {
	const born, inSecondGroup = 4, 1 << 45
	owning := func(cluster uint64, o slot.Ownership) *submit.Presence {
		o.Name = "eu"
		return &submit.Presence{Cluster: cluster, Serves: true, Ownership: &o}
	}
	second := owning(9, slot.Ownership{Version: 1, Ranges: slot.Set{slot.Part(1, 2)}})
	child := owning(slot.ChildName(7, born), slot.Ownership{Version: 5, Born: born, Ranges: slot.Set{slot.Part(1, 4)}})
	first := serveCounted(t, owning(7, slot.Ownership{Version: 1, Ranges: slot.Set{slot.Part(0, 2)}}), owning(7, slot.Ownership{Version: 6, Ranges: slot.Set{slot.Part(0, 4)},
		Children: []slot.Child{{Born: born, State: slot.Released, Ranges: child.Ownership.Ranges, Addresses: []string{serveCounted(t, child, child)}}}}))
	e := start(t, uplink.Config{Replicas: []string{first + "/" + serveCounted(t, second, second)}})
	waitUntilUsable(t, e)
	if next, _, err := e.Uplink.Scan(t.Context(), inSecondGroup, 10); next == 0 && err == nil {
		t.Error("it ends without the child's keys")
	}
}
