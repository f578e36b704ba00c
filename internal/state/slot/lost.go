package slot

import (
	"errors"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// A parent may take its child for lost until it has released the slots. The next child must then be able to stop all that
// might still serve them. So from format 9 on, the parent remembers every such child, and a child stays where it is until its release.

// Former is a child that has had its parent's frozen slots.
type Former struct {
	Cluster uint64
	// Members is as in Child.
	Members string
}

// ErrProvisional is why such a group neither splits nor changes its voters.
var ErrProvisional = errors.New("the split that made this group is unfinished: run 'tallyhouse split' with its parent in --http, and this group in --child-http")

// ErrUnfinished is why a parent that keeps its child's keys stays in its format. The child was founded in that one, and
// only from format 9 on does it know that it is provisional.
var ErrUnfinished = errors.New("a split is unfinished, and 'tallyhouse split' must end it first")

// ErrOldChild is why a child of version 0.2's format is never replaced. It may have moved, split or been restored, unknown to its parent.
var ErrOldChild = errors.New("this split began below format 9, or a restore has hidden whether it did, so nothing might stop the new group if it still ran: " +
	"start its replicas, and run this without --child-lost. If they are gone for good, erase their folders, and replace them with version 0.3")

// MayHaveOldChild reports whether ErrOldChild is due from a parent in that format, which stays while it keeps a child's keys.
// A restore gives it a newer one. One into format 10 records no Former child if that may be old. Version 0.3 records
// any, so a parent that was restored into format 9 cannot tell.
func (o *Ownership) MayHaveOldChild(f format.Number) bool {
	isRestored := o.Stage() == StageCeded && o.Leaving().Members == ""
	return f < format.Nine || isRestored && (f < format.Ten || len(o.Former) == 0)
}

// WithChildAsFormer returns the Former children of a cluster, followed by the one that has its frozen slots now, if that is known.
func (o *Ownership) WithChildAsFormer(cluster uint64) []Former {
	if o.Stage() != StageCeded {
		return nil
	}
	child := o.Leaving()
	if child.Members == "" {
		return o.Former
	}
	return append(slices.Clip(o.Former), Former{ChildName(cluster, child.Born), child.Members})
}

// ForClients leaves out what only replicas need.
func (o *Ownership) ForClients() *Ownership {
	shown := *o
	shown.Provisional, shown.Former = false, nil
	return &shown
}

// ForOlderClients leaves out what those before version 0.5 cannot read.
func (o *Ownership) ForOlderClients() *Ownership {
	shown := *o
	shown.Succeeds = 0
	shown.Children = slices.Clone(o.Children)
	for i := range shown.Children {
		shown.Children[i].Succeeds = 0
	}
	return &shown
}

func (o *Ownership) hasSuccessors() bool {
	return o.Succeeds != 0 || slices.ContainsFunc(o.Children, func(c Child) bool { return c.Succeeds != 0 })
}

// writeUnfinished writes nothing once a split has ended, unless a child was lost.
func (o *Ownership) writeUnfinished(w *wire.Writer) {
	if !o.Provisional && len(o.Former) == 0 && !o.hasSuccessors() {
		return
	}
	w.Bool(o.Provisional)
	w.Int(len(o.Former))
	for _, f := range o.Former {
		w.Uint(f.Cluster)
		w.Bytes([]byte(f.Members))
	}
	if o.hasSuccessors() {
		w.Uint(o.Succeeds)
		for _, c := range o.Children {
			w.Uint(c.Succeeds)
		}
	}
}

func (o *Ownership) readUnfinished(r *wire.Reader) {
	if len(r.Rest()) == 0 {
		return
	}
	o.Provisional = r.Bool()
	for range r.Count(2) {
		o.Former = append(o.Former, Former{r.Uint(), string(r.Bytes())})
	}
	if len(r.Rest()) == 0 {
		r.Require(o.Provisional || len(o.Former) > 0)
		return
	}
	o.Succeeds = r.Uint()
	for i := range o.Children {
		o.Children[i].Succeeds = r.Uint()
	}
	r.Require(o.hasSuccessors())
}
