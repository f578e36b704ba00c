package paxos

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// A proposer that has restarted no longer knows what it answered. If it and one voter were frozen together, their
// two clean votes would then keep a stamp that was old from the start. So it logs its vote on a batch of its own as unclean.
// It logs the clean one only when that would complete a fast quorum, whose others bear the stamp out,
// and counts it once that is durable. A command that has a fast quorum without that vote does not wait.
//
// The coordinator hears the clean vote at once. To hear it unclean after a restart is safe, since nobody has counted it.

// ownVote is what the log has of a proposer's vote.
type ownVote struct {
	// withheld means that it is there as unclean.
	withheld bool
	// affirmation numbers the record that has made it clean since.
	affirmation uint64
}

// withholds reports whether a new vote on a batch is to be logged as unclean. A cluster so small that
// one unclean vote rules the fast path out has no need of that.
func (a *acceptor) withholds(b *Batch) bool {
	return b.Lane.Replica == a.cfg.ID && a.cfg.quorum().maybeChosen > 1 && a.base.format >= format.Nine
}

// logged returns the vote as the log may have it.
func (v *castVote) logged() *vote {
	if v.slot.ownVote.withheld {
		return &vote{lane: v.lane, position: v.position, base: v.base}
	}
	return &v.vote
}

// counts reports whether a restart would find the vote as it was cast.
func (o ownVote) counts(log *logBuffer) bool {
	return !o.withheld && o.affirmation <= log.durable.affirmations
}

// affirm logs a vote that was withheld.
func (f *fastLearner) affirm(s *slot) {
	if v := &s.votes[f.cfg.ID]; s.ownVote.withheld {
		f.log.affirmations++
		s.ownVote = ownVote{affirmation: f.log.affirmations}
		f.log.recordAct(&vote{lane: s.batch.Lane, position: s.batch.Position, base: v.base, clean: v.clean})
	}
}

// restoreAffirmation replays what affirm has logged. The first record of that vote is among the latest.
func (a *acceptor) restoreAffirmation(v vote, s *slot) {
	for i := len(a.votes.cast) - 1; i >= 0; i-- {
		if cast := &a.votes.cast[i]; cast.slot == s {
			cast.vote = v
			return
		}
	}
}
