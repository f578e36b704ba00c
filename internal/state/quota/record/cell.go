package record

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Cell is a key's value while a command works on it.
type Cell struct {
	Value
	Key *table.Key
	Now command.Time // the command's time

	// Stored are the extras of what the table holds.
	Stored Extras
	// HadFunds means that a write has found a budget that had not run out.
	HadFunds bool
	// HadDebt means that the table has it with the mark of a debt, which may have ended since. It needs format 11.
	HadDebt bool
	// Advanced is what open holds have of the key's allowance and overdraft. Only a SPEND with a plan loads it.
	Advanced int128.Int
	// KnownEnd is the FirstEnd of what the table holds.
	KnownEnd command.Time
}

// Extras are what a value counts for, or against, beyond its key.
type Extras uint8

const (
	ExtraRemoved Extras = 1 << iota // it is KindNothing
	ExtraOpaque
	ExtraSliding
	ExtraTurnover
	ExtraSince // of a bucket
)

// ExtrasOf takes the first byte of a value in the table.
func ExtrasOf(tag byte) Extras { return extrasByTag[tag&^TagMarked] }

var extrasByTag = func() (byTag [TagMarked]Extras) {
	for tag := range byte(len(byTag)) {
		switch kind := Kind(tag & TagKindMask); {
		case kind == KindNothing:
			byTag[tag] = ExtraRemoved
		case kind.IsOpaque():
			byTag[tag] = ExtraOpaque
		case Kind(tag&^TagSince) == KindSliding:
			byTag[tag] = ExtraSliding
		case kind == KindBucket:
			byTag[tag] = Extras(OneIf(tag&tagTurnover != 0))*ExtraTurnover | Extras(OneIf(tag&TagSince != 0))*ExtraSince
		}
	}
	return byTag
}()

// Since is 1 for an extra that has come, -1 for one that has gone, and otherwise zero.
func (x Extras) Since(before, which Extras) int64 {
	return OneIf(x&which != 0) - OneIf(before&which != 0)
}

// Is reports whether the cell holds that kind, or nothing.
func (c *Cell) Is(kind Kind) bool { return c.Kind == kind || c.Kind == KindNothing }

func (c *Cell) Exists() bool { return c.Kind != KindNothing }

// Change records the command's time, and ends any watch. It goes with every change of a value.
func (c *Cell) Change() {
	if c.IsMarkedBucket() {
		c.Amount = 0
	}
	c.Last, c.Marked, c.MarkEnds = c.Now, false, 0
}

// Become makes the cell one of the given kind, which it is already unless it is empty.
func (c *Cell) Become(kind Kind) {
	c.Kind = kind
	c.Change()
}

func (c *Cell) SkipsSet(op *command.Op) bool {
	return op.Flags.Any(command.FlagNX) && c.Exists() || op.Flags.Any(command.FlagXX) && !c.Exists()
}

func (c *Cell) NowMs() int64 { return int64(c.Now / command.Millisecond) }

func (c *Cell) ExpiryOf(op *command.Op) int64 {
	if op.Flags.Any(command.FlagAt) {
		return op.TTLMs
	}
	return c.NowMs() + op.TTLMs
}

func (c *Cell) SkipsExpire(op *command.Op) bool {
	ms, expires := c.ExpiryOf(op), c.ExpiresMs != 0
	return !c.Exists() || c.IsInDebt() ||
		op.Flags.Any(command.FlagNX) && expires ||
		op.Flags.Any(command.FlagXX) && !expires ||
		op.Flags.Any(command.FlagGT) && (!expires || ms <= c.ExpiresMs) ||
		op.Flags.Any(command.FlagLT) && expires && ms >= c.ExpiresMs
}

// TTL answers TTL and PTTL. A bucket lives until it is full, and a window until it is over.
func (c *Cell) TTL(kind command.Kind) int64 {
	var ms int64
	switch {
	case !c.Exists():
		return -2
	case c.EndsByItself():
		ms = CeilMs(c.Ends - c.Now)
	case c.ExpiresMs == 0:
		return -1
	default:
		ms = c.ExpiresMs - c.NowMs()
	}
	if kind == command.KindPTTL {
		return ms
	}
	return ms/1000 + OneIf(ms%1000 >= 500)
}

// A key's time cannot tell a watcher that nothing has changed: blind adds record none,
// writes may share one, and old ones are forgotten. So WATCH gives the key a time that
// it has never had, and marks it. While it is marked its time stands still and is not
// forgotten, and that is its version. Every change removes the mark, which blind adds
// can do in any order. Whatever changes nothing leaves it, and later watchers share it.
//
// A bucket's time must move whenever somebody asks what is left in it. So a marked bucket keeps
// its version in place of its rounding. To lose that delays the refill by less than a nanosecond.
//
// An opaque value needs no mark. Only commits write one, each at a later time than
// the last, so it is enough never to forget that time.
//
// A missing key is marked in a record of its own, for MarkLife. Where that would take room
// that the watcher cannot have, its version is the agreed clock, or the time of its removal
// if that is later. A key that is made and removed again leaves a later time behind, until
// the clock passes that. So no change is missed, but any barrier looks like one.

// MarkLife is how long a missing key stays marked after the last WATCH of it.
const MarkLife = 60 * command.Second

func (c *Cell) Mark() {
	if c.Kind == KindBucket && !c.Marked {
		c.Amount = int64(c.Last)
	}
	c.Marked = true
}

func (v *Value) IsMarkedBucket() bool { return v.Marked && v.Kind == KindBucket }

func (c *Cell) MarkMissing() {
	if !c.Marked {
		c.Marked, c.Last = true, c.Now
	}
	c.MarkEnds = max(c.MarkEnds, c.Now+MarkLife)
}
