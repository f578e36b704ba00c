package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// If a command does not run where it was sent, its followers there come back broken. A stray with predecessors
// never goes again by itself, whatever has happened to it. It waits in its line until they have gone again, and then
// goes behind them, or else until they are answered. So a whole line moves in one turn, and in its order.

// mending is a line's part in that.
type mending struct {
	// waiting may have some that no longer wait.
	waiting []*stray
	// stirred means that they may be able to go, and isListed that the line is in strays.mending.
	stirred, isListed bool
	// troubled counts, by their keys' hashes, the unanswered commands that have been refused. While a key has any, no new follower on it is sent.
	// It would stand behind copies that are bound to come back, and so would the next, for as long as the source kept sending.
	troubled map[uint64]int
	// allowance is how many of those may yet go again behind others. Each earns two, so that
	// a line in which every other command is refused is not sent as many times as it is long.
	allowance int
}

// mended is a stray's.
type mended struct {
	waits, isTroubled bool
	// goesAlone means that it cannot run in the chained form.
	goesAlone bool
	// answer is kept for a stray that is done and waits. isMoved means that it is handed back instead.
	answer  command.Reply
	isMoved bool
}

func (cmd *stray) hasPredecessors() bool {
	return cmd.line != nil && cmd.line.hasPredecessors(cmd.place)
}

// unname keeps followers back until the command has been sent again.
func (cmd *stray) unname() {
	if cmd.line != nil {
		cmd.line.places.at(cmd.place).nameable = false
	}
}

// trouble notes that the command's latest copy has been refused.
func (cmd *stray) trouble() {
	if cmd.unname(); cmd.line != nil && !cmd.isTroubled {
		cmd.isTroubled = true
		cmd.line.countTrouble(cmd.place, 1)
		cmd.line.allowance = min(cmd.line.allowance, 2*cmd.line.places.len()) + 1
	}
}

func (ln *line) countTrouble(position uint64, change int) {
	if ln.troubled == nil {
		ln.troubled = map[uint64]int{}
	}
	p := ln.places.at(position)
	for at := p.usesEnd - uint64(p.keys); at < p.usesEnd; at++ {
		hash := ln.uses.at(at).hash
		ln.troubled[hash] += change
		if ln.troubled[hash] == 0 {
			delete(ln.troubled, hash)
		}
	}
	if len(ln.troubled) == 0 {
		ln.troubled = nil
	}
}

func (ln *line) hasTroubleOn(uses []keyUse) bool {
	return ln.troubled != nil && slices.ContainsFunc(uses, func(use keyUse) bool { return ln.troubled[use.hash] > 0 })
}

func (cmd *stray) needRunner() {
	cmd.goesAlone, cmd.line.places.at(cmd.place).needsRunner = true, true
}

// inheritRunner spares a command that looks at its predecessor's key the round trip in which it would find the same.
func (cmd *stray) inheritRunner(after []uint64) {
	for _, position := range after {
		if cmd.line.places.at(position).needsRunner && !cmd.goesAlone && cmd.body.MayNeedRunner() {
			cmd.needRunner()
		}
	}
}

// await has a stray wait for its predecessors.
func (ss *strays) await(cmd *stray) {
	ln := cmd.line
	if !cmd.waits {
		cmd.waits, ln.waiting = true, append(ln.waiting, cmd)
	}
	if ln.stirred = true; !ln.isListed {
		ln.isListed, ss.mending = true, append(ss.mending, ln)
	}
}

// mend lets the strays go on whose predecessors have news.
func (r *retrier) mend(now time.Duration) {
	ss := r.strays
	ss.mending = slices.DeleteFunc(ss.mending, func(ln *line) bool {
		if ln.stirred {
			slices.SortFunc(ln.waiting, func(a, b *stray) int { return cmp.Compare(a.place, b.place) })
			for _, cmd := range ln.waiting {
				if cmd.waits {
					r.mendOne(now, cmd)
				}
			}
			ln.waiting = slices.DeleteFunc(ln.waiting, func(cmd *stray) bool { return !cmd.waits })
		}
		ln.stirred, ln.isListed = false, len(ln.waiting) > 0
		return !ln.isListed
	})
}

func (r *retrier) mendOne(now time.Duration, cmd *stray) {
	ln := cmd.line
	r.after = ln.predecessors(r.after[:0], cmd.place)
	switch {
	case len(r.after) > 0:
		if cmd.inheritRunner(r.after); r.mayFollow(now, cmd, r.after) {
			if cmd.isTroubled {
				ln.allowance--
			}
			r.sendBehind(now, cmd, ln.places.at(r.after[0]).link, r.after)
		}
	case cmd.done:
		r.strays.deliver(now, cmd, cmd.answer)
	case cmd.source.queued.Closed():
		r.strays.finish(now, cmd, nil) // or it might pass a predecessor that has been dropped
	default:
		cmd.waits = false
		r.reroute(now, cmd, cmd.last)
	}
}

// mayFollow reports whether all of a stray's predecessors have gone again since it last did, and so that it can name them.
func (r *retrier) mayFollow(now time.Duration, cmd *stray, after []uint64) bool {
	ln := cmd.line
	if cmd.done || cmd.goesAlone || cmd.withdrawing || cmd.awaitsRoom || cmd.isTroubled && ln.allowance <= 0 {
		return false
	}
	for _, position := range after {
		p := ln.places.at(position)
		if p.sentAt <= ln.places.at(cmd.place).sentAt || cmd.form == chained && (p.session != cmd.session || p.number > cmd.number) {
			return false
		}
	}
	first := ln.places.at(after[0])
	return ln.canName(after, first.session, first.link) && first.link.health(now) <= Silent && (cmd.form == chained || first.session.hasRoom())
}

// together returns the link for another copy of a command without predecessors. The first to leave a link takes its line along.
func (ln *line) together(now time.Duration, cmd *stray, target *link) *link {
	if ln.link == nil {
		return target
	}
	if cmd.asked&ln.link.bit() != 0 || target.betterThan(ln.link, now) {
		ln.moveTo(target)
	}
	return ln.link
}

// noteCopy tells a command's followers of its latest copy.
func (ln *line) noteCopy(cmd *stray, to *pack) {
	ln.steps++
	p := ln.places.at(cmd.place)
	p.session, p.number, p.link, p.pack, p.sentAt = cmd.session, cmd.number, to.link, to.position, ln.steps
	p.nameable, ln.stirred = cmd.form.hasOurNumber() && cmd.marks&uncommon == 0 && !cmd.goesAlone, true
}

// verdictStands reports whether the verdict on a chained command is one that it would get in its turn, and in another form.
// It may have been judged before its predecessors ran, and a read or a WATCH can do without the room that it was refused.
func (cmd *stray) verdictStands(verdict command.Reply) bool {
	ln := cmd.line
	inItsTurn := cmd.marks&namesOthers == 0 || !cmd.hasPredecessors() && ln.ranAt <= ln.places.at(cmd.place).sentAt
	return (inItsTurn || cmd.needsRoomAnyway(verdict)) && !verdict.IsChainBroken() && !verdict.IsWithdrawn() && !cmd.body.IsRead() && cmd.body.WatchWithoutRoom() == nil
}
