package slot

import (
	"cmp"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Rule says what becomes of a command whose keys are in several slots. The values are stored.
type Rule uint8

// Any but the first is that of a cluster which still owns every slot, and may go back to running any command.
const (
	// Final refuses it for good.
	Final Rule = iota
	// Lifted runs it.
	Lifted
	// Counted runs it too, but front ends make no such commands of their own, so that a Survey sees only the applications'.
	Counted
	// Tried refuses it for now.
	Tried
	rulesEnd
)

// Ownership is a group's place in its store. It never changes once made, so any goroutine may use
// it. A nil *Ownership is that of a cluster which is no group, and runs any command.
type Ownership struct {
	Store
	// Version rises with every change, so that the newer of two replicas' words can be told.
	Version uint64
	// Born is the Version at which its parent planned it, and tells it from all others. It is zero for a group that was founded.
	Born uint64
	// Succeeds is the Born of the first lost child whose slots it has been given, or zero. It takes that one's number.
	Succeeds uint64
	Rule     Rule
	// Ranges are the slots that it serves.
	Ranges Set
	// Children are the groups that it has given slots to, oldest first. All but the last are Released.
	Children []Child
	// Provisional means that its parent may yet give its slots to another child.
	Provisional bool
	// Former are the children that it has replaced in the split that is under way, or has lost sight of by a restore.
	Former []Former
}

// NewOwnership is for a group that is being founded. It takes the ranges in any order.
func NewOwnership(store Store, ranges ...Range) (*Ownership, error) {
	set, err := NewSet(ranges...)
	return &Ownership{Store: store, Version: 1, Ranges: set}, cmp.Or(err, store.check())
}

func (o *Ownership) check() error {
	err := cmp.Or(o.Ranges.check(), o.Store.check())
	for _, c := range o.Children {
		err = cmp.Or(err, c.check())
	}
	return err
}

// IsGroup reports whether the cluster is a group of a store for good.
func (o *Ownership) IsGroup() bool { return o != nil && o.Rule == Final }

// HasSlots reports whether front ends must keep the transactions that they make within a slot.
func (o *Ownership) HasSlots() bool { return o != nil && o.Rule != Lifted }

// Refuses reports whether there are commands that the cluster does not run.
func (o *Ownership) Refuses() bool { return o != nil && (o.Rule == Final || o.Rule == Tried) }

// Owns reports whether the group serves a slot.
func (o *Ownership) Owns(s Slot) bool { return o.Ranges.Has(s) }

// OwnsAll is a short cut: a command that is taken apart already has no Refusal if this is true.
func (o *Ownership) OwnsAll(parts command.Parts) bool {
	found := Any
	for op := range parts.Ops {
		if op.Kind == command.KindForget {
			return false
		} else if !op.Kind.NamesID() {
			found = found.With(o.OfKey(op.Key))
		}
	}
	return found < Count && o.Owns(found)
}

// Slots lists those that the group serves, as ParseRanges reads them.
func (o *Ownership) Slots() string { return o.Ranges.String() }

// Refusal returns the reply to a valid command that the group may not run, or else nil.
func (o *Ownership) Refusal(cmd command.Command) command.Reply {
	if !o.Refuses() {
		return nil
	}
	switch s := o.Of(cmd); {
	case s == Crossed:
		return command.CrossSlot
	case s < Count && !o.Owns(s):
		return command.WrongGroup(int(s))
	}
	return nil
}

// Encode returns what ParseOwnership reads. It is empty for nil.
func (o *Ownership) Encode() string {
	if o == nil {
		return ""
	}
	var w wire.Writer
	w.Bytes([]byte(o.Name))
	writeTexts(&w, o.Prefixes)
	for _, number := range []uint64{o.Origin, o.Version, o.Born, uint64(o.Rule)} {
		w.Uint(number)
	}
	o.Ranges.write(&w)
	w.Int(len(o.Children))
	for _, c := range o.Children {
		w.Uint(c.Born)
		w.Int(int(c.State))
		c.Ranges.write(&w)
		writeTexts(&w, c.Addresses)
		w.Bytes([]byte(c.Members))
	}
	o.writeUnfinished(&w)
	return string(w)
}

// ParseOwnership is safe on any bytes.
func ParseOwnership(encoded string) (*Ownership, error) {
	if encoded == "" {
		return nil, nil
	}
	r := wire.NewReader([]byte(encoded))
	o := &Ownership{
		Store:   Store{Name: string(r.Bytes()), Prefixes: readTexts(r), Origin: r.Uint()},
		Version: r.Uint(), Born: r.Uint(), Rule: Rule(r.Below(int(rulesEnd))), Ranges: readSet(r),
	}
	for range r.Count(5) {
		o.Children = append(o.Children, Child{r.Uint(), State(r.Below(int(statesEnd))), readSet(r), readTexts(r), string(r.Bytes()), 0})
	}
	o.readUnfinished(r)
	if err := cmp.Or(r.End(), o.check()); err != nil {
		return nil, fmt.Errorf("a group's slots: %w", err)
	}
	return o, nil
}

func writeTexts(w *wire.Writer, texts []string) {
	w.Int(len(texts))
	for _, text := range texts {
		w.Bytes([]byte(text))
	}
}

func readTexts(r *wire.Reader) (texts []string) {
	for range r.Count(1) {
		texts = append(texts, string(r.Bytes()))
	}
	return texts
}

// VersionOrZero may be asked of nil.
func (o *Ownership) VersionOrZero() uint64 { return cmp.Or(o, &Ownership{}).Version }
