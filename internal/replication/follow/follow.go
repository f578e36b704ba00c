// Package follow is what a follower and the voters know of each other.
//
// A follower keeps a full copy of the state, and never votes. It gets that copy as a replica
// that is catching up does (package catchup), but it is sent no live traffic, and its stream of
// history never ends. So it only ever sees what is settled, and no voter waits for it, or keeps
// anything for its sake. If it falls behind the logs, it fetches the state again.
//
//	follower ──Report──▶ each voter       with every heartbeat
//	follower ◀─Bulletin─ each voter       in answer
//	follower ◀─history── one voter        a stream, which no round trip holds up
//
// A follower has no id. Each voter gives it one of its [Seats] for as long as it is connected,
// and hears nothing from a seat but reports and requests for streams.
//
// A [Watch] is the follower's end, and a [Roll] the voter's. Neither does I/O, or reads a clock.
package follow

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

const (
	// Seats is how many followers a voter serves.
	Seats = 16
	// VotersSeats are kept for fellows that have yet to reach its epoch, and read history as followers do until then. Any minority fits.
	VotersSeats = paxos.MaxReplicas / 2
	AllSeats    = Seats + VotersSeats
)

// LeastFormat is the first in which a cluster can be followed.
const LeastFormat = format.Eight

// Identity is who a follower is.
type Identity struct {
	// Address is its peer port.
	Address string
	// Disk was drawn when its folder was formatted, and is zero until then.
	Disk uint64
}

// Report is what a follower says of itself.
type Report struct {
	Identity
	Base         uint64
	Lag          time.Duration
	NotReady     health.Reason
	NewestFormat format.Number
	// WantsCheckpoint asks for a digest to compare its own with, or for a cut to fetch.
	WantsCheckpoint bool
	// WantsEpoch is the first whose voters it does not know.
	WantsEpoch uint64
	// SpareAfter, unless it is zero, offers it in place of a voter that has been dead for so long.
	SpareAfter time.Duration
	asked      asking
}

// AwaitsVerdict reports that the follower is not ready until it has merged a checkpoint that most voters have merged too.
func (m *Report) AwaitsVerdict() bool {
	return m.NotReady == health.Unconfirmed || m.NotReady == health.StateDiffers
}

// asking is a time on one Watch's steady clock. watch is drawn at random, so that an answer to an earlier one is ignored.
type asking struct {
	watch uint64
	at    time.Duration
}

func (a asking) write(w *wire.Writer) {
	w.Fixed(a.watch)
	w.Fixed(uint64(a.at))
}

func readAsking(r *wire.Reader) asking { return asking{r.Fixed(), time.Duration(r.Fixed())} }

// Write encodes the report.
func (m *Report) Write(w *wire.Writer) {
	m.asked.write(w)
	w.Bytes([]byte(m.Address))
	w.Fixed(m.Disk)
	w.Uint(m.Base)
	w.Uint(uint64(m.Lag))
	w.Bytes([]byte(m.NotReady))
	m.NewestFormat.Write(w)
	w.Bool(m.WantsCheckpoint)
	w.Uint(m.WantsEpoch)
	w.Uint(uint64(m.SpareAfter))
}

// ReadReport reads what Write wrote.
func ReadReport(r *wire.Reader) *Report {
	return &Report{
		asked: readAsking(r), Identity: Identity{roster.ReadWord(r), r.Fixed()}, Base: r.Uint(), Lag: time.Duration(r.Uint()),
		NotReady: health.Reason(roster.ReadWord(r)), NewestFormat: format.Read(r), WantsCheckpoint: r.Bool(),
		WantsEpoch: r.Uint(), SpareAfter: time.Duration(r.Uint()),
	}
}

// Bulletin is the answer to a Report. Followers give it too, since some were voters when the asker last heard.
type Bulletin struct {
	// Epoch is that of the sender's base, and ID is the sender's there, if it is a Member.
	Epoch uint64
	ID    int
	// Voters are the newest that it knows of, if the Report wants them.
	Voters roster.Roster
	// Member means that its history is the cluster's. Serving means that it is also
	// level with a majority, so that Base and Time are those of the cluster.
	Member, Serving bool
	Coordinator     bool
	Base            uint64
	Time            command.Time
	Offer           catchup.Offer
	// History shows whether the follower's is a part of the voter's.
	History paxos.Witness
	Tip     paxos.Tip
	// Room is what the cluster may fill with keys.
	Room price.Footprint
	// These are as in a digest.Testimony.
	Checkpoints   []checkpoint.Name
	Copy, Merging bool
	// Fences are only for a follower whose release has format 9, since no earlier one can read them.
	Fences []Fence
	asked  asking
}

// Answering returns the bulletin as the answer to a report.
func (b Bulletin) Answering(m *Report) *Bulletin {
	b.asked = m.asked
	return &b
}

// Write encodes the bulletin.
func (b *Bulletin) Write(w *wire.Writer) {
	b.asked.write(w)
	for _, flag := range []bool{b.Member, b.Serving, b.Coordinator, b.Copy, b.Merging} {
		w.Bool(flag)
	}
	w.Uint(b.Epoch)
	w.Int(b.ID)
	b.Voters.Write(w)
	w.Uint(b.Base)
	w.Fixed(uint64(b.Time))
	b.Offer.Write(w)
	b.History.Write(w)
	b.Tip.Write(w)
	w.Uint(uint64(b.Room.MemoryBytes))
	w.Uint(uint64(b.Room.SnapshotBytes))
	w.Int(len(b.Checkpoints))
	for _, c := range b.Checkpoints {
		w.Uint(c.ID)
		w.Fixed(c.Digest)
	}
	WriteFences(w, b.Fences)
}

// ReadBulletin reads what Write wrote.
func ReadBulletin(r *wire.Reader) *Bulletin {
	b := &Bulletin{
		asked: readAsking(r), Member: r.Bool(), Serving: r.Bool(), Coordinator: r.Bool(), Copy: r.Bool(), Merging: r.Bool(),
		Epoch: r.Uint(), ID: r.Below(paxos.MaxReplicas), Voters: roster.Read(r),
		Base: r.Uint(), Time: command.Time(r.Fixed()), Offer: catchup.ReadOffer(r), History: paxos.ReadWitness(r), Tip: paxos.ReadTip(r),
		Room:        price.Footprint{MemoryBytes: int64(r.Uint()), SnapshotBytes: int64(r.Uint())},
		Checkpoints: make([]checkpoint.Name, r.Below(3)),
	}
	for i := range b.Checkpoints {
		b.Checkpoints[i] = checkpoint.Name{ID: r.Uint(), Digest: r.Fixed()}
	}
	b.Fences = ReadFences(r)
	return b
}
