package paxos

import (
	"log/slog"
	"math"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
)

// closing keeps the proof that a command was not answered, for coordinators that can no longer hear the voters who had it.
//
// Say that three have voted on a batch which outdates a command's stamp. If the command gets four clean votes, two of
// those three cast theirs before, and the coordinator has read them. So unless it picks the command, or is in doubt
// about it, nobody will answer it by the fast path. The extension says so, by closing that stamp.
//
// No command is placed until the stamps that were late when it was sent are closed. So
// an old stamp is never kept, for want of its proposer, behind a command that has missed it.
type closing struct {
	// Commands that were sent by the time passed may be placed. newest is the highest stamp that waits for votes or has them.
	passed, newest int64
	// guesses are the batches that keep a late stamp because nobody can tell whether they were answered.
	guesses []*slot
}

// findPassed closes all that the vote logs allow. It must see them whole, before any command is put off.
func (j *stampJudge) findPassed(voters []int) {
	for _, l := range j.lanes.all {
		if !j.base.judgesStamps() || !j.open(l) {
			continue
		}
		voted := j.votedThrough(l, voters, j)
		for position := max(l.placed, l.settled) + 1; position <= l.taken(); position++ {
			b := l.slot(position).batch
			stamp, outdates := b.Stamp, b.outdates()
			if b.barrier() { // its voters call nothing more clean in this era
				stamp, outdates = math.MaxInt64, math.MaxInt64
			}
			if j.newest = max(j.newest, stamp); position <= voted {
				j.passed, j.moment.closedBefore = max(j.passed, stamp), max(j.moment.closedBefore, outdates)
			}
		}
	}
}

// leaveOpen is for the stamp of a command that is in doubt.
func (j *stampJudge) leaveOpen(stamp int64) {
	j.passed = min(j.passed, stamp+j.timing.tolerance())
	j.moment.closedBefore = min(j.moment.closedBefore, stamp)
}

// sentBy reports that a batch is known to have been proposed by a time.
func (j *stampJudge) sentBy(s *slot, time int64) bool {
	return s.batch.Stamp <= time && j.confirmed(s, time)
}

// holdBack puts off the picks whose stamps have not been passed. It reports whether a guess
// is among the others. That is worth an extension by itself, since later commands wait for it.
func (j *stampJudge) holdBack(parts []part, voters []int) (guessed bool) {
	if !j.base.judgesStamps() {
		return false
	}
	for i := range parts {
		l, kept := j.lanes.find(parts[i].lane), parts[i].picks[:0]
		for _, p := range parts[i].picks {
			s := l.slot(p.position)
			if s.batch.Stamp > j.passed {
				j.putOff(s, p.commands, voters)
				continue
			}
			if kept = append(kept, p); slices.Contains(j.guesses, s) {
				j.cfg.Trace.Print(tracelog.Guessed, slog.Any("batch", s.batch))
				guessed = true
			}
		}
		parts[i].picks = kept
	}
	return guessed
}

// WantsBarrier reports that this replica coordinates, and cannot place a late batch until some other batch closes the stamps before it.
func (c *coordinator) WantsBarrier() bool { return c.leads() && c.lead.wantsBarrier }
