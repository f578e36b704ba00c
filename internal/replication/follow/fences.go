package follow

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// Fence is a cluster that has been replaced, and the addresses at which its voters must be stopped.
type Fence struct {
	Name   lineage.Name
	Voters []string
}

// WithFences returns a list with those added that it lacks. It does not change the old list.
func WithFences(list []Fence, more ...Fence) []Fence {
	for _, f := range more {
		if !slices.ContainsFunc(list, func(known Fence) bool { return known.Name == f.Name && slices.Equal(known.Voters, f.Voters) }) {
			list = append(slices.Clip(list), f)
		}
	}
	return list
}

// WriteFences writes nothing for none.
func WriteFences(w *wire.Writer, fences []Fence) {
	for _, f := range fences {
		f.Name.Write(w)
		w.Int(len(f.Voters))
		for _, address := range f.Voters {
			w.Bytes([]byte(address))
		}
	}
}

// ReadFences takes all that is left.
func ReadFences(r *wire.Reader) (fences []Fence) {
	for len(r.Rest()) > 0 && r.Err() == nil {
		f := Fence{Name: lineage.Read(r)}
		for range r.Below(paxos.MaxReplicas + 1) {
			f.Voters = append(f.Voters, roster.ReadWord(r))
		}
		fences = append(fences, f)
	}
	return fences
}
