package datadir

import (
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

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

func (s Standby) Write(folder disk.Folder) error {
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

func ReadStandby(folder disk.Folder) (Standby, error) {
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
