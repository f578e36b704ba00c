package session

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The unanswered commands of a source that wants order stand in its line, each in its place. A command's
// predecessors are the last in the line that share a key with it. Three rules keep the order (spec/packs.pml):
//
//  1. Every copy of a command names all its predecessors, and runs only if they have run (command/chain.go). So it is
//     safe wherever it goes. A command that cannot name them, such as a call, waits until they are answered.
//  2. A command has a new number only if no copy can run under the old one. A read with a number is no exception.
//  3. A command that has not run leaves the line only after its predecessors, which its followers do not name unless it is void (noroom.go).
//
// So that a follower is not only safe but succeeds, it goes behind its predecessors on their link. mend.go has the rest.
//
// Most commands never meet another on a key, and pay little for all this. A source's only command has no line at all.

const (
	// For conflictsLast after a command has had a predecessor, others are expected to. Their source then
	// keeps to one link, and its reads have numbers. Without one, a read can be followed only once it is answered.
	conflictsLast = 10 * time.Second
	// balanceEvery is how many commands a line sends before it may move to a link that has fewer lines.
	balanceEvery = 256
	shrinkEvery  = 4096
	// mostUses limits a line to about a megabyte.
	mostUses = 1 << 14
)

// line is the unanswered commands of one source, oldest first.
type line struct {
	source *Source
	places ring[place]
	uses   keyUses
	// link and session are where its commands go. link is nil until one has had a predecessor.
	link                 *link
	session              *session
	balancedAt, shrunkAt uint64

	// steps counts outcomes, and copies after the first. ranAt is the step of the last outcome.
	steps, ranAt uint64
	mending
}

// place is what a command's followers must know of it.
type place struct {
	// Its latest copy went under this number, in the pack at this position of this link, at this step of the line.
	session      *session
	link         *link
	number, pack uint64
	sentAt       uint64
	// Its keys are the uses before usesEnd.
	usesEnd uint64
	keys    uint32
	// nameable means that its latest copy has a number, and is expected to run without a runner.
	nameable bool
	// needsRunner means that it has turned out to, or probably will.
	needsRunner bool
	answered    bool
	// hasNewID and isVoid are for noroom.go.
	hasNewID, isVoid bool
}

func (ln *line) isUnanswered(position uint64) bool {
	return position >= ln.places.first && !ln.places.at(position).answered
}

// predecessors appends the positions of those of a place that are still unanswered.
func (ln *line) predecessors(dst []uint64, position uint64) []uint64 {
	p := ln.places.at(position)
	for at := p.usesEnd - uint64(p.keys); at < p.usesEnd; at++ {
		if after := ln.pastVoid(ln.uses.at(at)); after > 0 && ln.isUnanswered(after-1) {
			dst = appendOnce(dst, after-1)
		}
	}
	return dst
}

// appendOnce stops once there are too many to name.
func appendOnce(positions []uint64, position uint64) []uint64 {
	if len(positions) > command.MaxPredecessors || slices.Contains(positions, position) {
		return positions
	}
	return append(positions, position)
}

func (ln *line) hasPredecessors(position uint64) bool {
	var room [4]uint64
	return len(ln.predecessors(room[:0], position)) > 0
}

// canName reports whether a command in that session, on that link, can name these places and expect to run.
func (ln *line) canName(after []uint64, s *session, l *link) bool {
	for _, position := range after {
		if p := ln.places.at(position); !p.nameable || p.session != s || p.link != l {
			return false
		}
	}
	return len(after) <= command.MaxPredecessors
}

// name returns the names of some places for a follower, and the earliest pack in which it may go.
func (ln *line) name(dst command.Predecessors, after []uint64, follower uint64) (_ command.Predecessors, pack uint64) {
	for _, position := range after {
		p := ln.places.at(position)
		dst, pack = dst.Append(follower-p.number), max(pack, p.pack)
	}
	return dst, pack
}

func (ln *line) moveTo(l *link) {
	if ln.link != nil {
		ln.link.lines--
	}
	if ln.link = l; l != nil {
		l.lines++
	}
}

// steer returns the link for the line's next commands, where turn is the one that others go to.
func (ln *line) steer(now time.Duration, turn *link) *link {
	if ln.places.end >= ln.shrunkAt+shrinkEvery {
		ln.shrink()
	}
	switch l := ln.link; {
	case l == turn || l == nil && now >= ln.source.conflictsUntil:
		return turn
	case l != nil && ln.places.len() > 0 && l.isSuspectedOnce(now):
		// Its replies come in order, so they gain nothing elsewhere, and its followers would have to wait. A hedge takes it along.
	case l == nil || turn.betterThan(l, now):
		ln.moveTo(turn)
	case ln.places.end >= ln.balancedAt+balanceEvery:
		if ln.balancedAt = ln.places.end; turn.lines+1 < l.lines {
			ln.moveTo(turn)
		}
	}
	return ln.link
}

// shrink undoes what a burst has done. The rings go round all their room, and a short line in large ones is never in the cache.
func (ln *line) shrink() {
	if ln.shrunkAt = ln.places.end; ln.places.len() < len(ln.places.items)/8 {
		ln.places.shrink()
		ln.uses.shrink()
	}
}

// lines puts commands in their lines, and takes them out.
type lines struct {
	spare []*line
	// touches and found are those of the command that find has last been given.
	touches  []command.Touch
	found    []keyUse
	after    []uint64
	hasNewID bool
}

// open returns a source's line. If it has none, that begins with its lone command.
func (ls *lines) open(s *Source) *line {
	if s.line != nil {
		return s.line
	}
	if last := len(ls.spare) - 1; last < 0 {
		s.line = new(line)
	} else {
		s.line, ls.spare[last], ls.spare = ls.spare[last], nil, ls.spare[:last]
	}
	s.line.source = s
	if p := s.lone.pack; p != nil {
		e := &p.entries[s.lone.index]
		ls.find(s.line, p.body(e))
		ls.join(s.line, p, e)
		s.line.session, s.lone = p.runs[e.run].session, entryRef{}
	}
	return s.line
}

// find returns the positions of the predecessors that a new command would have.
func (ls *lines) find(ln *line, cmd command.Command) (after []uint64) {
	ls.touches, ls.found, ls.after = cmd.Touches(ls.touches[:0]), ls.found[:0], ls.after[:0]
	for i := range ls.touches {
		use := keyUse{hash: hashOf(&ls.touches[i])}
		if position, ok := ln.uses.last(use.hash); ok && ln.isUnanswered(position) {
			use.after = position + 1
		}
		if after := ln.pastVoid(&use); after > 0 && ln.isUnanswered(after-1) {
			ls.after = appendOnce(ls.after, after-1)
		}
		ls.found = append(ls.found, use)
	}
	ls.noteID(ln, cmd)
	return ls.after
}

// join gives a place to the entry of the command that find has just been given.
func (ls *lines) join(ln *line, p *pack, e *entry) {
	e.place, e.marks = ln.places.end, e.marks|inLine
	for _, use := range ls.found {
		use.by = e.place
		ln.uses.add(use)
	}
	ln.places.push(place{
		session: p.runs[e.run].session, link: p.link, number: e.number, pack: p.position, sentAt: ln.steps,
		usesEnd: ln.uses.end, keys: uint32(len(ls.found)), hasNewID: ls.hasNewID, nameable: e.form.hasOurNumber() && e.marks&uncommon == 0,
	})
}

// leave takes a command out of its line, once it is answered. The line may end with that.
func (ls *lines) leave(ln *line, position uint64, mayHaveRun bool) {
	if ln.places.at(position).answered, ln.stirred = true, true; mayHaveRun {
		ln.steps++
		ln.ranAt = ln.steps
	}
	for ln.places.len() > 0 && ln.places.at(ln.places.first).answered {
		ln.uses.first = ln.places.at(ln.places.first).usesEnd
		ln.places.first++
	}
	ls.closeIfEmpty(ln)
}

func (ls *lines) closeIfEmpty(ln *line) {
	if ln.places.len() == 0 {
		ln.moveTo(nil)
		ln.source.line, ln.source, ln.session = nil, nil, nil
		ls.spare = append(ls.spare, ln)
	}
}

// giveBack lets go of all that is kept only for reuse.
func (ls *lines) giveBack() { *ls = lines{} }
