package members

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// fenceTries allows for frames that are lost.
const fenceTries = 8

// Fences gathers the clusters that are to be called, and passes them on to the other voters.
type Fences struct {
	shared *shared.State
	sender *frames.Sender
}

// NewFences goes on with the fences that the Handover has.
func NewFences(state *shared.State, out *frames.Sender) *Fences {
	return &Fences{shared: state, sender: out}
}

// RecallFences is for the start of a process.
func RecallFences(s *shared.Settings) {
	folder := s.Folder
	saved, unread := datadir.ReadFences(folder)
	own, _ := label.Read(folder, s.Formats)
	fences := saved
	// A promotion that never got as far as the new label deposes nobody.
	old, err := datadir.ReadStandby(folder)
	if err == nil && old.Promoted && own.Name.Foreign(old.Name) {
		fences = follow.WithFences(saved, follow.Fence{Name: old.Name, Voters: old.Voters})
	}
	if len(fences) > len(saved) {
		err = datadir.WriteFences(folder, fences)
	}
	s.Handover.Fences = fences
	// A folder that has served, and has none, does not ask. Otherwise an operator could not end the calls by deleting the file from each in turn.
	if len(fences) > 0 || !own.Name.Complete() {
		for voter := range s.Handover.FenceAsks {
			s.Handover.FenceAsks[voter] = fenceTries
		}
	}
	for _, err := range []error{unread, err} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.Log.Error("this replica may not fence a cluster that its own has replaced", "cause", err)
		}
	}
}

// succeed has this process fence a child whose slots it takes.
func (k *Fences) succeed(name lineage.Name, voters []string) {
	k.KeepFences(follow.Fence{Name: name, Voters: voters})
}

// WidenFence takes in another cluster's later voters, if this one has replaced it.
func (k *Fences) WidenFence(name lineage.Name, voters roster.Roster) {
	if k.shared.Standing != shared.Blank && slices.ContainsFunc(k.shared.Handover.Fences, func(f follow.Fence) bool { return f.Name == name }) {
		k.KeepFences(follow.Fence{Name: name, Voters: voters.Addresses()})
	}
}

// KeepFences adds those that are new, now and for any restart.
func (k *Fences) KeepFences(more ...follow.Fence) {
	if fences := follow.WithFences(k.shared.Handover.Fences, more...); len(fences) > len(k.shared.Handover.Fences) {
		k.shared.Handover.Fences = fences
		k.shared.Background(shared.LogWorker, func() error { return datadir.WriteFences(k.shared.Folder, fences) }, func() {})
	}
}

// AskForFences follows a voter's beacon. It tells that of this process's own, and so asks if there are none.
func (k *Fences) AskForFences(voter int, name lineage.Name) {
	h := k.shared.Handover
	if k.shared.Standing == shared.Blank || !name.Complete() || name != k.shared.Name() {
		return
	}
	if h.FenceAsks[voter] > 0 {
		h.FenceAsks[voter]--
		k.sender.SendFences(voter, h.Fences)
	}
}

func (k *Fences) HearFences(from int, fences []follow.Fence) {
	if len(fences) == 0 && len(k.shared.Handover.Fences) > 0 {
		k.sender.SendFences(from, k.shared.Handover.Fences)
	}
	k.KeepFences(fences...)
}
