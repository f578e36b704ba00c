package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A key must live its whole life from when it can first be seen, and a commit may be held up. So a command that needs
// the time only to begin lives stays timeless, and commits their lengths. It then runs as late as it has to.

// draftLives is what a Draft knows of those, for the command in hand.
type draftLives struct {
	// endMs is the last answer of EndOfLife.
	endMs int64
	// begun has the keys that have been given such an end.
	begun map[string]bool
}

// EndOfLife is the expiry of a key that is to live so long. The caller may only put it, and not show it.
func (d *Draft) EndOfLife(lifeMs int64) (unixMs int64) {
	d.usedTime = d.usedTime || d.m.format < format.Nine || lifeMs > command.MaxPeriodMs
	d.lives.endMs = d.nowMs() + lifeMs
	return d.lives.endMs
}

func (d *Draft) nowMs() int64 { return int64(d.m.stamp / command.Millisecond) }

// noteExpiry is for a key that gets a new one. Any but the end of a life may have passed when the commit runs.
func (d *Draft) noteExpiry(key []byte, unixMs int64) {
	d.usedTime = d.usedTime || unixMs != d.lives.endMs
	if !d.usedTime {
		d.lives.begun[string(key)] = true
	}
}

// ShowExpiry is for a command that shows when a key ends, which for a life depends on the time.
func (d *Draft) ShowExpiry(key []byte) { d.usedTime = d.usedTime || d.lives.begun[string(key)] }

// noteTimeOf sees whether an op that is about to run depends on the time.
func (d *Draft) noteTimeOf(op *command.Op) {
	switch {
	case (op.Kind == command.KindTTL || op.Kind == command.KindPTTL) && d.lives.begun[string(op.Key)]: // the whole life is left
	case !d.onlyBeginsLife(op):
		d.usedTime = d.usedTime || usesTime(op)
	case d.takesEffect(op):
		d.noteExpiry(op.Key, d.EndOfLife(op.TTLMs))
	}
}

// takesEffect reports whether the conditions of a SET or an EXPIRE hold.
func (d *Draft) takesEffect(op *command.Op) bool {
	c := d.peek(op.Key)
	if op.Kind == command.KindSet {
		return !c.skipsSet(op)
	}
	return !c.skipsExpire(op)
}

// onlyBeginsLife reports an op that does the same at any time, but for the end that it gives its key.
func (d *Draft) onlyBeginsLife(op *command.Op) bool {
	if d.m.format < format.Nine || op.Kind != command.KindExpire && op.Kind != command.KindSet || op.TTLMs <= 0 || op.Flags.Any(command.FlagAt) {
		return false
	}
	switch old := d.peek(op.Key).expiresMs; {
	case op.Flags.Any(command.FlagGT):
		return old-d.nowMs() < op.TTLMs
	case op.Flags.Any(command.FlagLT):
		return old == 0
	}
	return true
}

// withLife returns a KindPut as the commit is to have it.
func (d *Draft) withLife(put command.Op) command.Op {
	if !d.usedTime && put.TTLMs != 0 && d.lives.begun[string(put.Key)] {
		put.Flags, put.TTLMs = command.FlagLife, put.TTLMs-d.nowMs()
	}
	return put
}
