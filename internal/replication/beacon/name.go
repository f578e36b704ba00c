package beacon

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// A replica believes only the frames that bear exactly its own name.
//
// A founder's name is incomplete until it applies the first Join, and by then its peers may
// have stopped believing it. It must not simply take their name, since they may be what is left
// of an older cluster that was founded from the same state. It takes it from a peer that has
// known its id by this disk, from a majority that has never known its id, or else from a majority that is voting.

// Acquaintance is what the sender of a beacon knows of the receiver.
type Acquaintance struct {
	Witness paxos.Witness
	// Reserved is the receiver's last incarnation to have begun.
	Reserved rejoin.Incarnation
	// Trusted means that the sender has forgotten no reservation.
	Trusted bool
}

func (a Acquaintance) write(w *wire.Writer) {
	a.Witness.Write(w)
	w.Uint(uint64(a.Reserved))
	w.Bool(a.Trusted)
}

func readAcquaintance(r *wire.Reader) Acquaintance {
	return Acquaintance{paxos.ReadWitness(r), rejoin.Incarnation(r.Uint()), r.Bool()}
}

// VouchesFor reports that the sender's cluster has known the receiver's id by no other disk.
func (a Acquaintance) VouchesFor(disk uint64) bool {
	return a.Trusted && (a.Reserved == 0 || a.Reserved.OnDisk(disk))
}

// Adopt sets the name of this replica's cluster, and has the peers told at once.
func (e *Exchange) Adopt(name lineage.Name) {
	if name != e.Names.Own() {
		e.Names.SetOwn(name)
		e.Hurry()
	}
}

// HearVacancy notes that a peer has no usable folder.
func (e *Exchange) HearVacancy(now time.Duration, from int) {
	e.Names.HearVacancy(now, from)
	e.Time.Peers().HeardOf(from)
}
