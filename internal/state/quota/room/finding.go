package room

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/replies"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Finding is what a look at the machine has told of a command: in their order, the need of each
// of its ids, and of each op that MayCreate. With it an Admission can do without the machine.
type Finding []Found

type Found struct {
	need store.Need
	// repeat means that its id or its hold is there, so that it may have nothing to do but give a reply.
	repeat bool
	// PaidBytes is how much of the most that the record could add is counted already, since it exists.
	// It goes by the agreed clock, so it is the same on every replica, whatever each has swept.
	//
	// A command's conditions name it by its place in the Finding, so both are a part of the format.
	PaidBytes int32
	// PrepaidBytes is counted already too, but no condition relies on it. An unnumbered record has no place for one.
	PrepaidBytes int32
	Unnumbered   bool
}

// Bytes is the memory that it takes.
func (f Finding) Bytes() int { return cap(f) * int(unsafe.Sizeof(Found{})) }

// Find appends a command's Finding to dst. The command must have no call in it.
func (fd *Finder) Find(dst Finding, c command.Command, stamp command.Time) Finding {
	return fd.find(dst, fd.store.Lookahead.DecodeAlone(c).Parts, stamp, store.NeedNew)
}

// FindEach is Find for several commands, whose misses of the cache then overlap. It passes over those with a call.
func (fd *Finder) FindEach(dst Finding, cmds []command.Command, stamp command.Time, each func(i int, f Finding)) Finding {
	for next := 0; next < len(cmds); {
		fd.store.Lookahead.Reset()
		fd.sought = fd.sought[:0]
		for ; next < len(cmds) && len(fd.store.Lookahead.Parts) < store.GroupParts; next++ {
			var d command.Decoded
			if !cmds[next].HasCall() {
				fd.store.Lookahead.Decode(&d, cmds[next])
				fd.store.Lookahead.NoteNames(d.Parts)
			}
			fd.sought = append(fd.sought, d.Parts)
		}
		fd.store.Lookahead.FetchExpected()
		for i, parts := range fd.sought {
			if from := len(dst); parts != nil {
				dst = fd.find(dst, parts, stamp, store.NeedNew)
				each(next-len(fd.sought)+i, dst[from:])
			}
		}
	}
	return dst
}

// find appends no need greater than most, but for needCrowded.
func (fd *Finder) find(dst Finding, p command.Parts, stamp command.Time, most store.Need) Finding {
	if p[0].Kind == command.KindOnce {
		return fd.findOnce(dst, p, stamp, most, true)
	}
	return fd.findPart(dst, p, stamp, most)
}

// findOnce is for an id and the command behind it, which may stand alone or be a part of another.
func (fd *Finder) findOnce(dst Finding, p command.Parts, stamp command.Time, most store.Need, isAlone bool) Finding {
	from, now := len(dst), max(fd.store.Clock, stamp)
	ofID, ofBody := fd.findID(p, now, most)
	dst = fd.findPart(append(dst, ofID), p[1:], stamp, min(most, ofBody))
	if isAlone {
		fd.payForHeldLimits(dst[from:], p, now)
	}
	if ofBody == store.NeedForHold && p[1].Kind == command.KindClose {
		fd.prepayClose(dst[from+1:], p)
	}
	return dst
}

func (fd *Finder) findPart(dst Finding, p command.Parts, stamp command.Time, most store.Need) Finding {
	switch op := &p[0].Op; {
	case op.Kind == command.KindOnce:
		dst = fd.findOnce(dst, p, stamp, most, false)
	case op.Kind.IsGroup():
		for inside := range p.Inside {
			dst = fd.findPart(dst, inside, stamp, most)
		}
	case op.Kind == command.KindAccount:
		if price.MayCreate(op) {
			dst = append(dst, fd.findAccount(op, stamp, most))
		}
	case op.Kind == command.KindPlan && price.MayCreate(op):
		dst = append(dst, fd.findPlan(op))
	default:
		from := len(dst)
		if dst = fd.findOp(dst, op, most); len(dst) > from && fd.store.Place.Kept.Lacks(record.SpaceKeys, op.Key) {
			dst[from].PaidBytes = 0 // a split has released the key, and other replicas may have freed it
		}
	}
	return dst
}

// findOp appends what is found of an op's key, unless it can make no record.
func (fd *Finder) findOp(dst Finding, op *command.Op, most store.Need) Finding {
	switch {
	case op.Kind == command.KindSettle:
		dst = append(dst, fd.findSettle(op, most))
	case op.PutsPage():
		dst = append(dst, fd.findPage(op, fd.store.Lookahead.KeyOf(op)))
	case price.MayCreate(op):
		key := fd.store.Lookahead.KeyOf(op)
		f := fd.needOf(op, key)
		if most == store.NeedForHold && fd.mayDateBucket(op, key) {
			f.need = max(f.need, store.NeedForHold)
		}
		if f.need == store.NeedNothing {
			f.PaidBytes = int32(price.OpGrowth(op).MemoryBytes)
		}
		if op.IsSource() {
			dst = append(dst, fd.findSource(op, key, f, most))
			break
		}
		f.need = fd.needAmongCrowds(op, key, min(most, f.need))
		dst = append(dst, f)
	}
	return dst
}

// findID looks for the id of a TH.ONCE. It also returns the most that the command behind that can need.
func (fd *Finder) findID(p command.Parts, now command.Time, most store.Need) (f Found, ofBody store.Need) {
	if p[1].Kind == command.KindClose && p[2].Releases() {
		return Found{PaidBytes: int32(price.OnceGrowth(p).MemoryBytes)}, store.NeedNothing
	}
	key, once, body := fd.store.Lookahead.KeyOf(&p[0].Op), p[0].Bytes, p[1].Bytes
	first, earliest := record.DecodeRemembered(fd.store.Get(key)), min(cmp.Or(once.Arrival(), now), now)-command.Time(once.Doubt())
	f.repeat = first.Reply != nil && first.Deadline > earliest && fd.store.HashKeys.IsFingerprintOf(first.Fingerprint, body)
	need, ofBody := store.NeedNew, store.NeedNew
	if f.repeat && first.Deadline > now {
		need, ofBody = store.NeedRenewal, store.NeedRenewal // it runs only if the id ends first
	} else if fd.FindOpenHold(first, body, now) {
		need, ofBody = store.NeedRenewal, store.NeedForHold // one of its buckets or windows may have ended
	}
	f.need = fd.store.Census.OrCrowded(min(most, need), key, key.Name, record.RememberedBytes+price.MaxReplyBytes(p[1:])+int(price.DrawsGrowth(p[1:]).SnapshotBytes))
	if need == store.NeedRenewal {
		f.PrepaidBytes = int32(price.DrawsExcess(p[1:]).MemoryBytes)
		f.PaidBytes = int32(price.OnceGrowth(p).MemoryBytes) - f.PrepaidBytes
	}
	return f, ofBody
}

func (f Finding) Greatest() (most store.Need) {
	for _, each := range f {
		most = max(most, each.need)
	}
	return most
}

// Lacks reports whether the command may need room for a record that is not there, or is smaller.
func (f Finding) Lacks() bool { return f.Greatest() > store.NeedNothing }

func (f Finding) HasRepeat() bool {
	return slices.ContainsFunc(f, func(each Found) bool { return each.repeat })
}

// next takes the first need. An empty Finding assumes the worst.
func (f *Finding) next() Found {
	if len(*f) == 0 {
		return Found{need: store.NeedNew}
	}
	first := (*f)[0]
	*f = (*f)[1:]
	return first
}

// needOf looks for the key even if it finds the hold, whose record may outlive its key's.
func (fd *Finder) needOf(op *command.Op, key *table.Key) Found {
	b := fd.store.Get(key)
	if b == nil {
		return Found{need: store.NeedNew}
	}
	var v record.Value
	fd.store.DecodeValue(&v, b)
	live := v.Deadline() > fd.store.Clock
	if op.Kind == command.KindPut && !(v.Kind.IsOpaque() && price.OpaqueBytes(len(op.Hold)) <= price.OpaqueBytes(len(v.Data))) {
		return fd.growthOf(op, &v, live)
	}
	if op.Kind == command.KindSlide && v.Kind != record.KindSliding {
		return Found{need: store.NeedSmallGrowth} // the other value may go first
	}
	if op.Kind == command.KindReserve {
		holdKey := fd.store.Lookahead.HoldKeyOf(op)
		if b = fd.store.Get(holdKey); b == nil {
			return Found{need: store.NeedNew}
		}
		live = v.Owns(record.DecodeHold(b), fd.store.Clock)
	}
	if live {
		return Found{need: store.NeedNothing, repeat: op.Kind == command.KindReserve}
	}
	return Found{need: store.NeedRenewal}
}

// growthOf is needOf for a KindPut that makes a value longer.
func (fd *Finder) growthOf(put *command.Op, v *record.Value, live bool) Found {
	f := Found{need: store.NeedLargeGrowth}
	if len(put.Hold) <= fd.store.Config.SmallValueBytes() {
		f.need = store.NeedSmallGrowth
	}
	if !live {
		return f // other replicas may have swept it
	}
	paid := price.Named(price.KeyMemoryBytes, entry.KeyEntryBytes, len(put.Key))
	if v.Kind.IsOpaque() {
		paid = paid.Plus(price.OpaqueFootprint(len(put.Key), len(v.Data)))
	}
	f.PaidBytes = int32(paid.MemoryBytes)
	return f
}

// Finder looks at a machine for an Admission, on the machine's goroutine.
type Finder struct {
	store    *store.Store
	sessions *replies.Sessions

	// Scratch space.
	finding  Finding
	sought   []command.Parts
	accounts accountFinder
}

// NewFinder looks at a store and its sessions.
func NewFinder(ks *store.Store, all *replies.Sessions) *Finder {
	return &Finder{store: ks, sessions: all}
}

// HasPaid reports whether a command's records have paid what its conditions rely on, at its time.
func (fd *Finder) HasPaid(conditions *claim.Conditions, parts command.Parts, now command.Time) bool {
	fd.finding = fd.find(fd.finding[:0], parts, now, store.NeedNothing) // a need would be granted room in a crowded chunk
	fd.finding = slices.DeleteFunc(fd.finding, func(f Found) bool { return f.Unnumbered })
	for record, paidBytes := range conditions.Paid() {
		if record >= len(fd.finding) || uint64(fd.finding[record].PaidBytes) < paidBytes {
			return false
		}
	}
	return true
}
