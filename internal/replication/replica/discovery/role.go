package discovery

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// A process that was away while the voters changed may come back with flags that are newer than its folder.
// That looks just like a mistake in the flags, so the folder is left alone until the voters have said which it is.

// DoubtRole is for a blank Node whose folder has been refused.
func (s *Search) DoubtRole(refusal *label.RoleError) {
	s.otherRole = refusal
	s.doubtedAt = s.shared.Now
	s.HoldsALog = true
}

// settleRole lets a founder follow once its epoch has ended, and no sooner, since a follower keeps no promises.
// A follower's folder that has a voter's place by now is an old disk, and may be of that cluster's parent, so it is refilled.
func (s *Search) settleRole(name lineage.Name, canRefill bool) {
	l, newest := s.otherRole.Label, s.shared.Handover.Newest
	wasFounder, hasChanged := l.ID != label.FollowerID, newest.Epoch != 0
	switch {
	case wasFounder && hasChanged:
		l.NoteVoters(newest, s.shared.Self.Address)
		s.reopenAfter(func() error { return l.Write(s.shared.Folder) })
	case !wasFounder && hasChanged && canRefill && newest.Find(s.shared.Self.Address) != roster.Nobody:
		s.reformat(name)
	case wasFounder && canRefill, !wasFounder && s.shared.Now-s.doubtedAt > s.shared.Protocol.Timeouts.Stuck():
		s.shared.Stop(s.otherRole)
	}
}
