package offline

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// IsOriginal reports that a group is known to stem from Init or InitGroup, and so from no restore or promotion.
// Its name shows that, since it is a hash of the state that it began with. A child of a group from InitGroup cannot tell.
func IsOriginal(name lineage.Name, ownership *slot.Ownership) bool {
	origins := [][]byte{nil}
	founded := atFounding(ownership)
	for f := format.First; f <= format.Supported.Newest; f++ {
		origins = append(origins, foundingCover(founded, f).Encode())
	}
	for _, origin := range origins {
		for replicas := 1; replicas <= paxos.MaxReplicas; replicas++ {
			if lineage.Founded(replicas, origin).Founding == name.Founding {
				return true
			}
		}
	}
	return false
}

// atFounding returns what a group owned before it had children.
func atFounding(o *slot.Ownership) *slot.Ownership {
	ranges := slot.SetOf(func(s slot.Slot) bool {
		owned := o.Ranges.Has(s)
		for _, child := range o.Children {
			owned = owned || child.Ranges.Has(s)
		}
		return owned
	})
	return &slot.Ownership{Store: o.Store, Version: 1, Ranges: ranges}
}

func foundingCover(ownership *slot.Ownership, f format.Number) paxos.Cover {
	return paxos.Cover{Base: 1, Identity: paxos.Identity{Ownership: ownership.Encode()}, Format: f}
}
