package eval

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// appendAccountReads appends the books and the plans that an op uses.
func appendAccountReads(reads Reads, op *command.Op) Reads {
	for name := range op.Plans {
		reads = append(reads, command.Op{Kind: command.KindExpectID, Key: command.AppendPlanID(nil, name)})
	}
	return append(reads, command.Op{Kind: command.KindExpectID, Key: command.AppendBooksID(nil, op.Key)})
}

// Reads names the records that a command may use, as expectations.
type Reads []command.Op

// ReadsOf returns those that a valid command names. They point into it.
func ReadsOf(c command.Command) (reads Reads) {
	for r := c.Body(); !r.Done(); {
		switch kind := r.Kind(); {
		case kind == command.KindOnce:
			id, _ := r.Once()
			reads = append(reads, command.Op{Kind: command.KindExpectID, Key: id})
		case kind.IsGroup():
			r.Group()
		default:
			var op command.Op
			if r.Op(&op); kind == command.KindForget {
				reads = append(reads, command.Op{Kind: command.KindExpectID, Key: op.Key})
				continue
			}
			if op.UsesBooks() {
				reads = appendAccountReads(reads, &op)
			}
			if reads = append(reads, command.Op{Kind: command.KindExpectKey, Key: op.Key}); len(op.Hold) > 0 {
				reads = append(reads, command.Op{Kind: command.KindExpectHold, Key: op.Key, Hold: op.Hold})
			}
		}
	}
	slices.SortFunc(reads, CompareReads)
	return slices.CompactFunc(reads, func(a, b command.Op) bool { return CompareReads(a, b) == 0 })
}

// CompareReads puts keys first, since a hold is loaded after its key.
func CompareReads(a, b command.Op) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), bytes.Compare(a.Key, b.Key), bytes.Compare(a.Hold, b.Hold))
}

// With adds the holds and ids that a command names, and reports whether any was new.
func (reads Reads) With(c command.Command) (all Reads, grew bool) {
	if kind := c.Kind(); kind.IsOp() && kind.Fields()&command.HasHold == 0 && kind != command.KindForget && kind != command.KindDel {
		return reads, false
	}
	for _, read := range ReadsOf(c) {
		if i, found := slices.BinarySearchFunc(reads, read, CompareReads); !found {
			read.Key, read.Hold = bytes.Clone(read.Key), bytes.Clone(read.Hold)
			reads, grew = slices.Insert(reads, i, read), true
		}
	}
	return reads, grew
}

// TimeOfReads is the time of a command that a runner runs at that stamp.
func TimeOfReads(ks *store.Store, reads Reads, stamp command.Time) command.Time {
	latest := ks.Clock
	for i := range reads {
		if reads[i].Kind == command.KindExpectKey {
			latest = max(latest, ks.TimeOfKey(reads[i].Key))
		}
	}
	return max(stamp, latest+txn.DraftStep)
}
