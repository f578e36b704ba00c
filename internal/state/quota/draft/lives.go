package draft

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// A key must live its whole life from when it can first be seen, and a commit may be held up. So a command that needs
// the time only to begin lives stays timeless, and commits their lengths. It then runs as late as it has to.
// One that needs the time for more runs at its draft's, and only its lives are moved: see command.Lives.

// Lives is what a Draft knows of those, for the command in hand.
type Lives struct {
	draft *Draft
	// endMs is the last answer of EndOfLife.
	endMs int64
	// begun has the keys that have been given such an end, and begunRecord says that a hold or an id may have been.
	begun       map[string]bool
	begunRecord bool
	// fixed means that it has seen or named the end of a key. If a life that was worked out from that were moved, a busy key would never end.
	fixed bool
}

func (l *Lives) reset() {
	clear(l.begun)
	*l = Lives{draft: l.draft, begun: l.begun}
}

// EndOfLife is the expiry of a key that is to live so long. The caller may only put it, and not show it.
func (l *Lives) EndOfLife(lifeMs int64) (unixMs int64) {
	if lifeMs > command.MaxPeriodMs {
		l.fixEnds()
	}
	l.endMs = l.nowMs() + lifeMs
	return l.endMs
}

// NameEnd is for a command that may give a key a Unix time of its own choice, which is no life even if one ends with it.
func (l *Lives) NameEnd() { l.endMs, l.fixed = 0, true }

// fixEnds is for a command that does something which depends on how far off a key's end is.
func (l *Lives) fixEnds() { l.draft.usedTime, l.fixed = true, true }

func (l *Lives) hasFixedEnds() bool { return l.draft.usedTime && l.fixed }

func (l *Lives) nowMs() int64 { return int64(l.draft.M.Txn.Stamp / command.Millisecond) }

// noteExpiry is for a key that gets a new one. Any but the end of a life may have passed when the commit runs.
func (l *Lives) noteExpiry(key []byte, unixMs int64) {
	if unixMs == l.endMs {
		l.begun[string(key)] = true
	} else {
		l.fixEnds()
	}
}

// ShowExpiry is for a command that shows when a key ends, which for a life depends on the time.
func (l *Lives) ShowExpiry(key []byte) {
	l.draft.usedTime = l.draft.usedTime || l.begun[string(key)]
	l.fixed = l.fixed || l.draft.peek(key).ExpiresMs != 0
}

// noteTimeOf sees whether an op that is about to run depends on the time.
func (l *Lives) noteTimeOf(op *command.Op) {
	switch {
	case showsLife(op) && l.begun[string(op.Key)]: // the whole life is left
	case showsLife(op):
		l.draft.usedTime = true
		l.ShowExpiry(op.Key)
	case eval.SetsEnd(op):
		if !l.onlyBeginsLife(op) {
			l.fixEnds()
		}
		if eval.BeginsLife(op) && l.takesEffect(op) {
			l.noteExpiry(op.Key, l.EndOfLife(op.TTLMs))
		}
	default:
		l.draft.usedTime = l.draft.usedTime || txn.UsesTime(op)
		l.begunRecord = l.begunRecord || eval.BeginsLife(op)
	}
}

// noteTimeOfOnce is for a TH.ONCE. Its ops may not run, and if they do the machine must remember the same reply.
func (l *Lives) noteTimeOfOnce(once command.Command) {
	l.draft.usedTime, l.begunRecord = true, true
	for op := range once.Ops() {
		l.fixed = l.fixed || showsLife(&op) || eval.SetsEnd(&op)
	}
}

func showsLife(op *command.Op) bool { return op.Kind == command.KindTTL || op.Kind == command.KindPTTL }

// takesEffect reports whether the conditions of a SET or an EXPIRE hold.
func (l *Lives) takesEffect(op *command.Op) bool {
	c := l.draft.peek(op.Key)
	if op.Kind == command.KindSet {
		return !c.SkipsSet(op)
	}
	return !c.SkipsExpire(op)
}

// onlyBeginsLife reports an op that does the same at any time, but for the end that it gives its key.
func (l *Lives) onlyBeginsLife(op *command.Op) bool {
	if !eval.BeginsLife(op) {
		return false
	}
	switch old := l.draft.peek(op.Key).ExpiresMs; {
	case op.Flags.Any(command.FlagGT):
		return old-l.nowMs() < op.TTLMs
	case op.Flags.Any(command.FlagLT):
		return old == 0
	}
	return true
}

// withLife returns a KindPut as the commit is to have it.
func (l *Lives) withLife(put command.Op) command.Op {
	if !l.hasFixedEnds() && put.TTLMs != 0 && l.begun[string(put.Key)] {
		put.Flags, put.TTLMs = command.FlagLife, put.TTLMs-l.nowMs()
	}
	return put
}

// ofCommit is for one that has writes, and has used the time.
func (l *Lives) ofCommit() command.Lives {
	switch {
	case len(l.begun) == 0 && !l.begunRecord:
		return command.NoLives
	case l.fixed:
		return command.FixedLives
	}
	return command.MovableLives
}
