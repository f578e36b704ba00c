package driver

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

func TestOnlyPeersWhoseLogsHaveMovedOnSpareALoad(t *testing.T) {
	const cluster, ownCut = 7, 100
	room := price.Footprint{MemoryBytes: 1000, SnapshotBytes: 1000}
	offer := func(cluster, historyFrom, head uint64) frames.Posted {
		b := &beacon.Beacon{News: beacon.News{Voting: true, Room: room}}
		b.Offer.HistoryFrom, b.Offer.Head = historyFrom, head
		return frames.Posted{From: 1, Frame: &frames.Frame{Name: lineage.Name{Cluster: cluster}, Body: b}}
	}
	farAheadWith := func(memoryBytes, diskBytes int64) []frames.Posted {
		p := offer(cluster, 500, 900)
		p.Frame.Body.(*beacon.Beacon).Room = price.Footprint{MemoryBytes: memoryBytes, SnapshotBytes: diskBytes}
		return []frames.Posted{p}
	}
	for _, c := range []struct {
		name   string
		heard  []frames.Posted
		spares bool
	}{
		{"nobody", nil, false},
		{"a peer far ahead", []frames.Posted{offer(cluster, 500, 900)}, true},
		{"one whose log reaches back, and one far ahead", []frames.Posted{offer(cluster, 100, 900), offer(cluster, 500, 900)}, false},
		{"one that has just started", []frames.Posted{offer(cluster, 900, 900)}, false},
		{"one with less room", farAheadWith(999, 999), true},
		{"one with a larger disk", farAheadWith(1000, 1001), false},
		{"one with more memory", farAheadWith(1001, 1000), false},
		{"another cluster", []frames.Posted{offer(cluster+1, 500, 900)}, false},
	} {
		var o shared.Outrun
		(&mail{frames: c.heard}).noteOffers(&o, room)
		if got := o.Passes(cluster, 0, ownCut); got != c.spares {
			t.Errorf("after hearing %s, it is spared a load: %v", c.name, got)
		}
		if o.End(); o.Passes(cluster, 0, ownCut) {
			t.Errorf("after hearing %s, it is spared a later load too", c.name)
		}
	}
}
