package draft

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// A key must live its whole life from when it can first be seen, and a commit may be held up. So a command that needs
// the time only to begin lives stays timeless, and commits their lengths. It then runs as late as it has to.
// One that needs the time for more runs at its draft's, and only its lives are moved: see command.Lives.

// draftLives is what a Draft knows of those, for the command in hand.
type draftLives struct {
	// endMs is the last answer of EndOfLife.
	endMs int64
	// begun has the keys that have been given such an end, and begunRecord says that a hold or an id may have been.
	begun       map[string]bool
	begunRecord bool
	// fixed means that it has seen or named the end of a key. If a life that was worked out from that were moved, a busy key would never end.
	fixed bool
}

func (l *draftLives) reset() {
	clear(l.begun)
	*l = draftLives{begun: l.begun}
}

// EndOfLife is the expiry of a key that is to live so long. The caller may only put it, and not show it.
func (d *Draft) EndOfLife(lifeMs int64) (unixMs int64) {
	if lifeMs > command.MaxPeriodMs {
		d.fixEnds()
	}
	d.lives.endMs = d.nowMs() + lifeMs
	return d.lives.endMs
}

// NameEnd is for a command that may give a key a Unix time of its own choice, which is no life even if one ends with it.
func (d *Draft) NameEnd() { d.lives.endMs, d.lives.fixed = 0, true }

// fixEnds is for a command that does something which depends on how far off a key's end is.
func (d *Draft) fixEnds() { d.usedTime, d.lives.fixed = true, true }

func (d *Draft) hasFixedEnds() bool { return d.usedTime && d.lives.fixed }

func (d *Draft) nowMs() int64 { return int64(d.M.Txn.Stamp / command.Millisecond) }

// noteExpiry is for a key that gets a new one. Any but the end of a life may have passed when the commit runs.
func (d *Draft) noteExpiry(key []byte, unixMs int64) {
	if unixMs == d.lives.endMs {
		d.lives.begun[string(key)] = true
	} else {
		d.fixEnds()
	}
}

// ShowExpiry is for a command that shows when a key ends, which for a life depends on the time.
func (d *Draft) ShowExpiry(key []byte) {
	d.usedTime = d.usedTime || d.lives.begun[string(key)]
	d.lives.fixed = d.lives.fixed || d.peek(key).ExpiresMs != 0
}

// noteTimeOf sees whether an op that is about to run depends on the time.
func (d *Draft) noteTimeOf(op *command.Op) {
	switch {
	case showsLife(op) && d.lives.begun[string(op.Key)]: // the whole life is left
	case showsLife(op):
		d.usedTime = true
		d.ShowExpiry(op.Key)
	case eval.SetsEnd(op):
		if !d.onlyBeginsLife(op) {
			d.fixEnds()
		}
		if eval.BeginsLife(op) && d.takesEffect(op) {
			d.noteExpiry(op.Key, d.EndOfLife(op.TTLMs))
		}
	default:
		d.usedTime = d.usedTime || txn.UsesTime(op)
		d.lives.begunRecord = d.lives.begunRecord || eval.BeginsLife(op)
	}
}

// noteTimeOfOnce is for a TH.ONCE. Its ops may not run, and if they do the machine must remember the same reply.
func (d *Draft) noteTimeOfOnce(once command.Command) {
	d.usedTime, d.lives.begunRecord = true, true
	for op := range once.Ops() {
		d.lives.fixed = d.lives.fixed || showsLife(&op) || eval.SetsEnd(&op)
	}
}

func showsLife(op *command.Op) bool { return op.Kind == command.KindTTL || op.Kind == command.KindPTTL }

// takesEffect reports whether the conditions of a SET or an EXPIRE hold.
func (d *Draft) takesEffect(op *command.Op) bool {
	c := d.peek(op.Key)
	if op.Kind == command.KindSet {
		return !c.SkipsSet(op)
	}
	return !c.SkipsExpire(op)
}

// onlyBeginsLife reports an op that does the same at any time, but for the end that it gives its key.
func (d *Draft) onlyBeginsLife(op *command.Op) bool {
	if !eval.BeginsLife(op) {
		return false
	}
	switch old := d.peek(op.Key).ExpiresMs; {
	case op.Flags.Any(command.FlagGT):
		return old-d.nowMs() < op.TTLMs
	case op.Flags.Any(command.FlagLT):
		return old == 0
	}
	return true
}

// withLife returns a KindPut as the commit is to have it.
func (d *Draft) withLife(put command.Op) command.Op {
	if !d.hasFixedEnds() && put.TTLMs != 0 && d.lives.begun[string(put.Key)] {
		put.Flags, put.TTLMs = command.FlagLife, put.TTLMs-d.nowMs()
	}
	return put
}

// livesOfCommit is for one that has writes, and has used the time.
func (d *Draft) livesOfCommit() command.Lives {
	switch {
	case len(d.lives.begun) == 0 && !d.lives.begunRecord:
		return command.NoLives
	case d.lives.fixed:
		return command.FixedLives
	}
	return command.MovableLives
}
