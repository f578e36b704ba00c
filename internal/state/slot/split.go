package slot

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// A split is a series of steps, each of which is a barrier of the parent that replaces its Ownership:
//
//	whole ─Count─▶ counted ─Try─▶ tried ─Plan─▶ planned ─Cede─▶ ceded ─Release─▶ settled
//	                                   settled ─Plan─▶
//
// Undo goes back from any stage before ceded. A slot that has been ceded never returns,
// but until it is released, Replace can give it to another child. spec/split.pml is the model.

// State says how far a child's slots have left their parent. The values are stored.
type State uint8

const (
	// Planned slots are still the parent's. The child's members and the edges connect meanwhile.
	Planned State = iota
	// Frozen slots are the child's, and the parent keeps their keys until the child has saved them.
	Frozen
	// Released slots are safe there, so their keys are freed.
	Released
	statesEnd
)

// Child is a group as its parent knows it.
type Child struct {
	Born   uint64
	State  State
	Ranges Set
	// Addresses are where its first members serve clients. A parent that has been restored has none.
	Addresses []string
	// Members says which followers found it, and means nothing here. It is empty once the split has ended.
	Members string
	// Succeeds is as in its own Ownership.
	Succeeds uint64
}

const (
	maxAddresses = 7
	// maxOwnershipBytes is what may go with every saved state. It has room for about a hundred children.
	maxOwnershipBytes = 16 << 10
)

func (c *Child) check() error {
	if len(c.Addresses) > maxAddresses {
		return fmt.Errorf("a group has at most %d replicas, not %d", maxAddresses, len(c.Addresses))
	}
	for _, address := range c.Addresses {
		if colon := strings.LastIndexByte(address, ':'); colon <= 0 || colon == len(address)-1 || strings.ContainsFunc(address, unprintable) {
			return fmt.Errorf("a replica's address must be host:port, not %q", address)
		}
	}
	return c.Ranges.check()
}

// Stage says how far a split has come.
type Stage string

// They are drawn above. A cluster that is no group is StageWhole, and a group that is not splitting StageSettled.
const (
	StageWhole   Stage = "whole"
	StageCounted Stage = "counted"
	StageTried   Stage = "tried"
	StagePlanned Stage = "planned"
	StageCeded   Stage = "ceded"
	StageSettled Stage = "settled"
)

// Stage may be asked of nil.
func (o *Ownership) Stage() Stage {
	switch child := o.Leaving(); {
	case o == nil:
		return StageWhole
	case child == nil:
		return [...]Stage{Final: StageSettled, Lifted: StageWhole, Counted: StageCounted, Tried: StageTried}[o.Rule]
	case child.State == Planned:
		return StagePlanned
	}
	return StageCeded
}

// Leaving returns the child of the split that is under way, or nil.
func (o *Ownership) Leaving() *Child {
	if o == nil || len(o.Children) == 0 || o.Children[len(o.Children)-1].State == Released {
		return nil
	}
	return &o.Children[len(o.Children)-1]
}

// Unconcluded reports that the last child has been released, and that the split command has not yet got to its end.
func (o *Ownership) Unconcluded() bool {
	return o.Stage() == StageSettled && len(o.Children) > 0 && o.Youngest().Members != ""
}

// Youngest returns the last child of a group that has any.
func (o *Ownership) Youngest() *Child { return &o.Children[len(o.Children)-1] }

// Splitting reports whether there is such a child.
func (o *Ownership) Splitting() bool { return o.Leaving() != nil }

// OnTrial reports that a first split is looking at the commands, and has no child yet.
func (o *Ownership) OnTrial() bool { return o.Stage() == StageCounted || o.Stage() == StageTried }

// Verb names a step.
type Verb string

// They are drawn above.
const (
	VerbCount   Verb = "count"
	VerbTry     Verb = "try"
	VerbPlan    Verb = "plan"
	VerbCede    Verb = "cede"
	VerbRelease Verb = "release"
	// VerbConclude follows a release that has kept the Members.
	VerbConclude Verb = "conclude"
	VerbUndo     Verb = "undo"
	VerbReplace  Verb = "replace"
	// VerbConfirm is the child's one step. It follows the parent's release.
	VerbConfirm Verb = "confirm"
)

// NamesMembers reports whether a Step needs its Child's Members and Addresses.
func (v Verb) NamesMembers() bool { return v == VerbPlan || v == VerbCede || v == VerbReplace }

var stagesBefore = map[Verb][]Stage{
	VerbCount:    {StageWhole, StageCounted, StageTried},
	VerbTry:      {StageCounted},
	VerbPlan:     {StageTried, StageSettled},
	VerbCede:     {StagePlanned},
	VerbRelease:  {StageCeded},
	VerbReplace:  {StageCeded},
	VerbConclude: {StageSettled},
	VerbConfirm:  {StageSettled},
	VerbUndo:     {StageCounted, StageTried, StagePlanned},
}

// Step is one change of an Ownership.
type Step struct {
	Verb Verb
	// Version is the next. It should follow the time, so that children of different parents can be put in order.
	Version uint64
	Cluster uint64
	// Prefixes are for VerbCount.
	Prefixes []string
	Child    Child
	// KeepMembers is for VerbRelease.
	KeepMembers bool
	// KeepNumber is for VerbReplace, from format 11 on.
	KeepNumber bool
}

// After returns the ownership that follows a step, or why that cannot be taken.
func (o *Ownership) After(step Step) (*Ownership, error) {
	if !slices.Contains(stagesBefore[step.Verb], o.Stage()) {
		return nil, fmt.Errorf("a split has no step %q from the stage %q", step.Verb, o.Stage())
	}
	if step.Version <= o.VersionOrZero() || step.Version > math.MaxInt64 {
		return nil, fmt.Errorf("version %d cannot follow %d", step.Version, o.VersionOrZero())
	}
	if step.Verb == VerbPlan && o.Provisional {
		return nil, ErrProvisional
	}
	next := *cmp.Or(o, &Ownership{Ranges: Set{Part(0, 1)}})
	next.Version, next.Children = step.Version, slices.Clone(next.Children)
	var err error
	switch child := next.Leaving(); step.Verb {
	case VerbCount:
		next.Store, err = NewStore(fmt.Sprintf("%016x", step.Cluster), step.Prefixes)
		next.Origin, next.Rule = step.Cluster, Counted
	case VerbTry:
		next.Rule = Tried
	case VerbPlan:
		step.Child.Born, step.Child.State = next.Version, Planned
		next.Children, err = append(next.Children, step.Child), o.CheckGift(step.Child.Ranges)
	case VerbCede:
		next.Rule, next.Ranges, child.State = Final, o.without(child.Ranges), Frozen
		if child.Members = step.Child.Members; !slices.Equal(child.Addresses, step.Child.Addresses) {
			err = fmt.Errorf("the edges were told of %q, and the followers now listen at %q", child.Addresses, step.Child.Addresses)
		}
	case VerbReplace:
		next.Former = o.WithChildAsFormer(step.Cluster)
		if step.KeepNumber {
			child.Succeeds = cmp.Or(child.Succeeds, child.Born)
		}
		child.Born, child.Addresses, child.Members = next.Version, step.Child.Addresses, step.Child.Members
	case VerbRelease:
		child.State, next.Former = Released, nil
		if !step.KeepMembers {
			child.Members = ""
		}
	case VerbConclude:
		for i := range next.Children {
			next.Children[i].Members = ""
		}
	case VerbConfirm:
		next.Provisional = false
	case VerbUndo:
		next.Children = slices.DeleteFunc(next.Children, isPlanned)
		if next.Rule != Final {
			next.Rule = Lifted
		}
	}
	if err == nil && step.Verb == VerbPlan && len(next.Encode()) > maxOwnershipBytes {
		err = errors.New("this group has no room to remember another child: split one of the others")
	}
	return &next, cmp.Or(err, next.check())
}

func isPlanned(c Child) bool { return c.State == Planned }

// CheckGift says why the group cannot give some slots away, if it cannot.
func (o *Ownership) CheckGift(gift Set) error {
	if foreign := SetOf(func(s Slot) bool { return gift.Has(s) && !o.Owns(s) }); len(foreign) > 0 {
		return fmt.Errorf("this group owns slots %s, and not %s", o.Ranges, foreign)
	}
	rest := o.without(gift)
	if len(rest) == 0 || len(gift) == 0 {
		return errors.New("each side of a split needs at least one slot")
	}
	return cmp.Or(gift.check(), rest.check())
}

func (o *Ownership) without(gift Set) Set {
	return SetOf(func(s Slot) bool { return o.Owns(s) && !gift.Has(s) })
}

// OfChild returns what the child begins with. It is nil except at StageCeded.
func (o *Ownership) OfChild() *Ownership {
	if o.Stage() != StageCeded {
		return nil
	}
	return &Ownership{Store: o.Store, Version: o.Version, Born: o.Leaving().Born, Succeeds: o.Leaving().Succeeds, Ranges: o.Leaving().Ranges}
}

// KeepsAll is what Kept returns for a cluster that has begun a split, and has yet to release a slot.
const KeepsAll = "*"

// Kept is an encoded Ownership of the slots whose keys the group must keep. It is empty if no split has ever begun.
func (o *Ownership) Kept() string {
	switch {
	case o.VersionOrZero() <= 1:
		return ""
	case o.Born == 0 && !slices.ContainsFunc(o.Children, func(c Child) bool { return c.State == Released }):
		return KeepsAll
	}
	leaving := cmp.Or(o.Leaving(), &Child{}).Ranges
	return (&Ownership{Store: o.Store, Ranges: SetOf(func(s Slot) bool { return o.Owns(s) || leaving.Has(s) })}).Encode()
}

// Restored returns the ownership of a cluster that is founded from this one's backup. That has
// no split in hand, and its Children have no addresses: it may be a copy for a drill, whose edges must not find the real children.
func (o *Ownership) Restored() *Ownership {
	if !o.IsGroup() {
		return nil
	}
	next := *o
	next.Children = slices.DeleteFunc(slices.Clone(o.Children), isPlanned)
	for i := range next.Children {
		next.Children[i].Addresses, next.Children[i].Members = nil, ""
	}
	return &next
}
