package replica

import (
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// This file is for a cluster that is gone, and whose followers take its place.

const (
	// standbyFile holds a Standby.
	standbyFile = "standby"
	// deposedFile keeps a replica whose cluster has a successor from starting.
	deposedFile = "deposed"
)

// ErrDeposed ends such a replica.
var ErrDeposed = errors.New("this cluster's followers have been promoted, and have taken its place, or 'split --child-lost' has given its slots to others. " +
	"The folder is kept as it is: see \"The region is gone\" in the runbook")

// Standby is what a follower's folder records of the cluster that it follows, or of the child that it has founded.
type Standby struct {
	Name   lineage.Name
	Voters []string
	// The folder holds at least Base, and the voters were seen to have Furthest.
	Base, Furthest uint64
	// By the cluster's time, it holds all that was settled at CurrentAt, and the cluster still served at ServedAt.
	CurrentAt, ServedAt command.Time
	// Promoted means that the folder is, or was to become, a voter's of another cluster, which deposes that one.
	Promoted bool
}

func (s Standby) write(folder disk.Folder) error {
	var w wire.Writer
	s.Name.Write(&w)
	w.Uint(s.Base)
	w.Uint(s.Furthest)
	w.Fixed(uint64(s.CurrentAt))
	w.Fixed(uint64(s.ServedAt))
	w.Bool(s.Promoted)
	w.Int(len(s.Voters))
	for _, addr := range s.Voters {
		w.Bytes([]byte(addr))
	}
	return disk.WriteAtomic(folder, standbyFile, w)
}

func readStandby(folder disk.Folder) (Standby, error) {
	data, err := disk.ReadChecked(folder, standbyFile)
	if err != nil {
		return Standby{}, err
	}
	r := wire.NewReader(data)
	s := Standby{Name: lineage.Read(r), Base: r.Uint(), Furthest: r.Uint(), CurrentAt: command.Time(r.Fixed()), ServedAt: command.Time(r.Fixed()), Promoted: r.Bool()}
	for range r.Below(paxos.MaxReplicas + 1) {
		s.Voters = append(s.Voters, string(r.Bytes()))
	}
	return s, r.End()
}

// recorder keeps a follower's Standby up to date.
type recorder struct {
	*life

	furthest uint64
	written  Standby
	dueAt    time.Duration
}

// record writes behind the log, so that the record never claims more than that holds.
func (r *recorder) record(name lineage.Name, p *paxos.Node, watch *follow.Watch) {
	r.furthest = max(r.furthest, watch.Furthest(r.now))
	currentAt, known := watch.CurrentAt()
	if r.now < r.dueAt || !known || r.standing != whole || p.UnsealedBytes() > 0 {
		return
	}
	s := Standby{Name: name, Voters: r.Handover.newest.Addresses(), Base: p.Base(), Furthest: r.furthest}
	s.CurrentAt, _ = watch.Time(currentAt)
	s.ServedAt, _ = watch.Time(watch.ServedAt())
	if s.Base == r.written.Base && s.Furthest == r.written.Furthest && s.ServedAt == r.written.ServedAt {
		return
	}
	r.written, r.dueAt = s, never
	r.background(LogWorker, func() error { return s.write(r.Folder) }, func() { r.dueAt = r.now + timeouts.RecordStandbyEvery })
}

// Depose ends a voter for good, because its cluster has a successor.
func (n *Node) Depose() {
	if n.err != nil && n.err != ErrReopen {
		return
	}
	n.stop(ErrDeposed)
	n.background(LogWorker, func() error { return disk.WriteAtomic(n.Folder, deposedFile, []byte(ErrDeposed.Error())) }, nil)
}

func checkNotDeposed(folder disk.Folder) error {
	if marked, err := holdsFile(folder, deposedFile); err != nil || !marked {
		return err
	}
	return ErrDeposed
}
