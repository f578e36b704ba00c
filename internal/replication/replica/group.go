package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Group is a cluster's place in a store of several, for a Status.
type Group struct {
	Store    string   `json:"store"`
	Slots    string   `json:"slots"`
	Prefixes []string `json:"prefixes,omitempty"`
	// Rank is slot.Ownership's.
	Rank uint64 `json:"rank,omitempty,string"`
}

// DescribeGroup returns nil for a cluster that is no group.
func DescribeGroup(o *slot.Ownership) *Group {
	if !o.IsGroup() {
		return nil
	}
	return &Group{o.Name, o.Slots(), o.Prefixes, o.Rank()}
}

// Claim is for slot.NewMap. A description that makes no sense counts as that of no group.
func (g *Group) Claim(who string) slot.Claim {
	claim := slot.Claim{Who: who, Heard: true}
	if g == nil {
		return claim
	}
	if ranges, err := slot.ParseRanges(g.Slots); err == nil {
		claim.Ownership = &slot.Ownership{Store: slot.Store{Name: g.Store, Prefixes: g.Prefixes}, Ranges: ranges}
	}
	return claim
}

// Ownership is nil for a cluster that has never been asked to split, and until a replica with an empty folder has fetched the state.
func (n *Node) Ownership() *slot.Ownership { return n.local.Ownership() }

// Plans is a hash of those that the Node has.
func (n *Node) Plans() uint64 {
	if n.shared.Standing == shared.Blank {
		return 0
	}
	return n.executor.Summary().Plans
}

// SplitProvisional is the Split in the Status of a child that has not heard of its release.
const SplitProvisional = "provisional"

func describeSplit(o *slot.Ownership) string {
	if stage := o.Stage(); stage != slot.StageWhole && stage != slot.StageSettled || o.Unconcluded() {
		return string(stage)
	}
	if o != nil && o.Provisional {
		return SplitProvisional
	}
	return ""
}
