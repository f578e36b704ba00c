package quota

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// need says how a command could make the records larger than they are now.
type need uint8

const (
	// needNothing: at worst it brings back a record that is removed meanwhile.
	needNothing need = iota
	// needRenewal: it brings back a record that has ended, which other replicas may
	// have swept and replaced. Or it repeats an id, and so runs only if that ends
	// before it is applied. A full store takes these up to a second limit, so that
	// it goes on serving what it has, and no timing can make it grow without end.
	needRenewal
	// needForHold: it raises or closes an open hold, and may make one of its keys again. It has the limit of a renewal.
	needForHold
	// needSmallGrowth and needLargeGrowth: it makes the value of a key that exists longer,
	// to at most Config.smallValueBytes or beyond. Each has a limit between those two.
	needSmallGrowth
	needLargeGrowth
	needNew
	needEnd
	// needCrowded: it adds to a chunk that is crowded. No store has room for that.
	needCrowded
)

// Finding is what a look at the machine has told of a command: in their order, the need of each
// of its ids, and of each op that mayCreate. With it an Admission can do without the machine.
type Finding []found

type found struct {
	need need
	// repeat means that its id or its hold is there, so that it may have nothing to do but give a reply.
	repeat bool
	// paidBytes is how much of the most that the record could add is counted already, since it exists.
	// It goes by the agreed clock, so it is the same on every replica, whatever each has swept.
	//
	// A command's conditions name it by its place in the Finding, so both are a part of the format.
	paidBytes int32
	// prepaidBytes is counted already too, but no condition relies on it. An unnumbered record has no place for one.
	prepaidBytes int32
	unnumbered   bool
}

// Bytes is the memory that it takes.
func (f Finding) Bytes() int { return cap(f) * int(unsafe.Sizeof(found{})) }

// Find appends a command's Finding to dst. The command must have no call in it.
func (ks *finder) Find(dst Finding, c command.Command, stamp command.Time) Finding {
	return ks.find(dst, ks.planAlone(c).Parts, stamp, needNew)
}

// FindEach is Find for several commands, whose misses of the cache then overlap. It passes over those with a call.
func (m *finder) FindEach(dst Finding, cmds []command.Command, stamp command.Time, each func(i int, f Finding)) Finding {
	for next := 0; next < len(cmds); {
		m.plan.reset()
		m.sought = m.sought[:0]
		for ; next < len(cmds) && len(m.plan.parts) < groupParts; next++ {
			var d command.Decoded
			if !cmds[next].HasCall() {
				m.addToPlan(&d, cmds[next])
				m.hashNames(d.Parts)
			}
			m.sought = append(m.sought, d.Parts)
		}
		m.table.FetchExpected()
		for i, parts := range m.sought {
			if from := len(dst); parts != nil {
				dst = m.find(dst, parts, stamp, needNew)
				each(next-len(m.sought)+i, dst[from:])
			}
		}
	}
	return dst
}

// find appends no need greater than most, but for needCrowded.
func (ks *finder) find(dst Finding, p command.Parts, stamp command.Time, most need) Finding {
	from := len(dst)
	dst = ks.findPart(dst, p, stamp, most)
	if p[0].Kind == command.KindOnce {
		ks.payForHeldLimits(dst[from:], p, max(ks.clock, stamp))
	}
	return dst
}

func (ks *finder) findPart(dst Finding, p command.Parts, stamp command.Time, most need) Finding {
	switch op := &p[0].Op; {
	case op.Kind == command.KindOnce:
		ofID, ofBody := ks.findID(p, max(ks.clock, stamp), most)
		body := len(dst) + 1
		dst = ks.findPart(append(dst, ofID), p[1:], stamp, min(most, ofBody))
		if ofBody == needForHold && p[1].Kind == command.KindClose {
			prepayBudgets(dst[body:], p[1:])
		}
	case op.Kind.IsGroup():
		for inside := range p.Inside {
			dst = ks.findPart(dst, inside, stamp, most)
		}
	case op.Kind == command.KindPlan && mayCreate(op):
		dst = append(dst, ks.findPlan(op))
	default:
		from := len(dst)
		if dst = ks.findOp(dst, op, most); len(dst) > from && ks.place.kept.lacks(spaceKeys, op.Key) {
			dst[from].paidBytes = 0 // a split has released the key, and other replicas may have freed it
		}
	}
	return dst
}

// findOp appends what is found of an op's key, unless it can make no record.
func (ks *finder) findOp(dst Finding, op *command.Op, most need) Finding {
	switch {
	case op.Kind == command.KindSettle:
		dst = append(dst, ks.findSettle(op, most))
	case op.PutsPage():
		dst = append(dst, ks.findPage(op, ks.keyOf(op)))
	case mayCreate(op):
		key := ks.keyOf(op)
		f := ks.needOf(op, key)
		if most == needForHold && ks.mayDateBucket(op, key) {
			f.need = max(f.need, needForHold)
		}
		if f.need == needNothing {
			f.paidBytes = int32(opGrowth(op).MemoryBytes)
		}
		if op.IsSource() {
			dst = append(dst, ks.findSource(op, key, f, most))
			break
		}
		f.need = ks.needAmongCrowds(op, key, min(most, f.need))
		dst = append(dst, f)
	}
	return dst
}

// findID looks for the id of a TH.ONCE. It also returns the most that the command behind that can need.
func (ks *finder) findID(p command.Parts, now command.Time, most need) (f found, ofBody need) {
	if p[1].Kind == command.KindClose && p[2].Releases() {
		return found{paidBytes: int32(onceGrowth(p).MemoryBytes)}, needNothing
	}
	key, once, body := ks.keyOf(&p[0].Op), p[0].Bytes, p[1].Bytes
	first, earliest := decodeRemembered(ks.table.Get(key)), min(cmp.Or(once.Arrival(), now), now)-command.Time(once.Doubt())
	f.repeat = first.reply != nil && first.deadline > earliest && ks.isFingerprintOf(first.fingerprint, body)
	need, ofBody := needNew, needNew
	if f.repeat && first.deadline > now {
		need, ofBody = needRenewal, needRenewal // it runs only if the id ends first
	} else if ks.findOpenHold(first, body, now) {
		need, ofBody = needRenewal, needForHold // one of its buckets or windows may have ended
	}
	f.need = ks.orCrowded(min(most, need), key, key.Name, rememberedBytes+maxReplyBytes(p[1:])+int(drawsGrowth(p[1:]).SnapshotBytes))
	if need == needRenewal {
		f.prepaidBytes = int32(drawsExcess(p[1:]).MemoryBytes)
		f.paidBytes = int32(onceGrowth(p).MemoryBytes) - f.prepaidBytes
	}
	return f, ofBody
}

func (f Finding) greatest() (most need) {
	for _, each := range f {
		most = max(most, each.need)
	}
	return most
}

// Lacks reports whether the command may need room for a record that is not there, or is smaller.
func (f Finding) Lacks() bool { return f.greatest() > needNothing }

func (f Finding) hasRepeat() bool {
	return slices.ContainsFunc(f, func(each found) bool { return each.repeat })
}

// next takes the first need. An empty Finding assumes the worst.
func (f *Finding) next() found {
	if len(*f) == 0 {
		return found{need: needNew}
	}
	first := (*f)[0]
	*f = (*f)[1:]
	return first
}

// needOf looks for the key even if it finds the hold, whose record may outlive its key's.
func (ks *finder) needOf(op *command.Op, key *table.Key) found {
	b := ks.table.Get(key)
	if b == nil {
		return found{need: needNew}
	}
	var v value
	v.decode(b)
	live := v.deadline() > ks.clock
	if op.Kind == command.KindPut && !(v.kind.IsOpaque() && opaqueBytes(len(op.Hold)) <= opaqueBytes(len(v.data))) {
		return ks.growthOf(op, &v, live)
	}
	if op.Kind == command.KindSlide && v.kind != EntrySliding {
		return found{need: needSmallGrowth} // the other value may go first
	}
	if op.Kind == command.KindReserve {
		holdKey := ks.holdKeyOf(op)
		if b = ks.table.Get(holdKey); b == nil {
			return found{need: needNew}
		}
		live = v.owns(decodeHold(b), ks.clock)
	}
	if live {
		return found{need: needNothing, repeat: op.Kind == command.KindReserve}
	}
	return found{need: needRenewal}
}

// growthOf is needOf for a KindPut that makes a value longer.
func (ks *finder) growthOf(put *command.Op, v *value, live bool) found {
	f := found{need: needLargeGrowth}
	if len(put.Hold) <= ks.config.smallValueBytes() {
		f.need = needSmallGrowth
	}
	if !live {
		return f // other replicas may have swept it
	}
	paid := named(keyMemoryBytes, keyEntryBytes, len(put.Key))
	if v.kind.IsOpaque() {
		paid = paid.plus(opaqueFootprint(len(put.Key), len(v.data)))
	}
	f.paidBytes = int32(paid.MemoryBytes)
	return f
}

// finder looks at a machine for an Admission, on the machine's goroutine.
type finder struct {
	*keyspace
	sessions *sessions

	// Scratch space.
	finding Finding
	sought  []command.Parts
}

// newFinder looks at a store and its sessions.
func newFinder(ks *keyspace, all *sessions) *finder { return &finder{keyspace: ks, sessions: all} }

// hasPaid reports whether a command's records have paid what its conditions rely on, at its time.
func (m *finder) hasPaid(conditions *claim.Conditions, parts command.Parts, now command.Time) bool {
	m.finding = m.find(m.finding[:0], parts, now, needNothing) // a need would be granted room in a crowded chunk
	m.finding = slices.DeleteFunc(m.finding, func(f found) bool { return f.unnumbered })
	for record, paidBytes := range conditions.Paid() {
		if record >= len(m.finding) || uint64(m.finding[record].paidBytes) < paidBytes {
			return false
		}
	}
	return true
}
