package replica

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// Each voter keeps calling the clusters that its own has replaced, so that they stop. Every later voter
// is a follower first, and learns of those clusters then. The rest, which were restored beside a promoted one
// or have lost their folders, learn of them in an exchange at the start of a process.

// fencesFile holds the Handover's fences.
const fencesFile = "fences"

// fenceTries allows for frames that are lost.
const fenceTries = 8

// recallFences is for the start of a process.
func (s *Server) recallFences() {
	folder := s.settings.Folder
	saved, unread := readFences(folder)
	own, _ := label.Read(folder, s.settings.Formats)
	fences := saved
	// A promotion that never got as far as the new label deposes nobody.
	old, err := readStandby(folder)
	if err == nil && old.Promoted && own.Name.Foreign(old.Name) {
		fences = follow.WithFences(saved, follow.Fence{Name: old.Name, Voters: old.Voters})
	}
	if len(fences) > len(saved) {
		err = writeFences(folder, fences)
	}
	s.settings.Handover.fences = fences
	// A folder that has served, and has none, does not ask. Otherwise an operator could not end the calls by deleting the file from each in turn.
	if len(fences) > 0 || !own.Name.Complete() {
		for voter := range s.settings.Handover.fenceAsks {
			s.settings.Handover.fenceAsks[voter] = fenceTries
		}
	}
	for _, err := range []error{unread, err} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.settings.Log.Error("this replica may not fence a cluster that its own has replaced", "cause", err)
		}
	}
}

// raiseFences follows each turn. A follower's certificate may not make such calls.
func (s *Server) raiseFences() {
	for fences := s.settings.Handover.fences; s.raisedFences < len(fences) && s.ties.Load().ID != roster.Nobody; s.raisedFences++ {
		s.env.transport.Depose(fences[s.raisedFences].Name, fences[s.raisedFences].Voters)
	}
}

// heedSuccessor stops a voter that has been called. A follower forgets the call, since the promotion may have been
// undone by the time that it votes. If it has not, the next call stops it.
func (s *Server) heedSuccessor(n *Node) {
	switch {
	case !s.deposed.Load():
	case n.seat.votes():
		n.Depose()
	case n.standing == whole && !n.seatUnder(n.Handover.newest).votes():
		s.deposed.Store(false)
	}
}

// succeed has this process fence a child whose slots it takes.
func (n *Node) succeed(name lineage.Name, voters []string) {
	n.keepFences(follow.Fence{Name: name, Voters: voters})
}

// widenFence takes in another cluster's later voters, if this one has replaced it.
func (n *Node) widenFence(name lineage.Name, voters roster.Roster) {
	if n.standing != blank && slices.ContainsFunc(n.Handover.fences, func(f follow.Fence) bool { return f.Name == name }) {
		n.keepFences(follow.Fence{Name: name, Voters: voters.Addresses()})
	}
}

// keepFences adds those that are new, now and for any restart.
func (n *Node) keepFences(more ...follow.Fence) {
	if fences := follow.WithFences(n.Handover.fences, more...); len(fences) > len(n.Handover.fences) {
		n.Handover.fences = fences
		n.background(LogWorker, func() error { return writeFences(n.Folder, fences) }, func() {})
	}
}

// askForFences follows a voter's beacon. It tells that of this process's own, and so asks if there are none.
func (n *Node) askForFences(voter int, name lineage.Name) {
	h := n.Handover
	if n.standing == blank || !name.Complete() || name != n.Name() {
		return
	}
	if h.fenceAsks[voter] > 0 {
		h.fenceAsks[voter]--
		n.sender.sendFences(voter, h.fences)
	}
}

func (n *Node) hearFences(from int, fences []follow.Fence) {
	if len(fences) == 0 && len(n.Handover.fences) > 0 {
		n.sender.sendFences(from, n.Handover.fences)
	}
	n.keepFences(fences...)
}

func writeFences(folder disk.Folder, fences []follow.Fence) error {
	var w wire.Writer
	follow.WriteFences(&w, fences)
	return disk.WriteAtomic(folder, fencesFile, w)
}

func readFences(folder disk.Folder) ([]follow.Fence, error) {
	data, err := disk.ReadChecked(folder, fencesFile)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(data)
	fences := follow.ReadFences(r)
	return fences, r.End()
}
