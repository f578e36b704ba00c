package replica

import (
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// donor serves followers, and peers that are catching up, from this replica's log and saved state.
// The reading is done by a worker, a piece at a time.
type donor struct {
	*life
	beacons *beacon.Exchange
	log     *logWriter
	saved   *savedState
	// barriers replaces a part of the log that is found to be damaged.
	barriers *barriers
	place    *place

	streams *catchup.Donor
	// While surveying, the log's index lacks what it holds from before the start.
	// Each peer's last request for that waits in deferred.
	surveying bool
	deferred  [roster.FirstSeat + follow.AllSeats]*catchup.Request
	// pieceFrame belongs to the DonorWorker.
	pieceFrame []byte
}

// offer is what this replica tells its peers that it can give them.
func (d *donor) offer() catchup.Offer {
	offer := catchup.Offer{Offer: d.saved.offer, HistoryFrom: d.saved.offer.Head, LogEnd: d.log.durable}
	readable := max(d.saved.keptLogBytes()-wal.AheadFiles*d.Bounds.LogFileBytes, 0)
	if base, ok := d.log.index.BaseAt(d.log.end - min(d.log.end, uint64(readable/2))); ok {
		offer.HistoryFrom = min(offer.HistoryFrom, base)
	}
	return offer
}

// offer leaves out a state that is known to be wrong.
func (n *Node) offer() catchup.Offer {
	offer := n.donor.offer()
	if n.referee.outvoted || n.saved.isParents() {
		offer.Offer = checkpoint.Offer{}
	}
	return offer
}

func (d *donor) hear(from int, m *catchup.Request) {
	newest := catchup.Newest{Cut: d.saved.store.View().Head.ID, LogStart: d.log.start}
	if o := d.place.ownership; m.IsHistory() && m.Base == 0 && o != nil && o.Born != 0 {
		d.streams.Hear(from, m, catchup.Index{}, catchup.Newest{Cut: 1}) // a child's history begins as its parent's
		return
	}
	if m.IsHistory() {
		d.deferred[from] = nil
		if _, known := d.log.index.Start(m.Base, newest); d.surveying && !known && m.Bytes > 0 {
			d.deferred[from] = m
			return
		}
	}
	d.streams.Hear(from, m, d.log.index, newest)
}

// serve reads a piece for each peer whose link has room. So the link sets the
// pace, and holds as many pieces as it needs. It returns when a rest ends, if one is under way.
func (d *donor) serve() (next time.Duration) {
	for to := range d.Protocol.Replicas + follow.AllSeats {
		if to >= d.Protocol.Replicas {
			to += roster.FirstSeat - d.Protocol.Replicas
		}
		if !d.streams.Serving(to) || d.env.BulkBytes(to) >= d.Bounds.PieceBytes {
			continue
		}
		if step, ok := d.streams.Next(d.now, to, d.log.durable); ok {
			d.donate(to, step)
		}
	}
	if d.now < d.streams.RestUntil() {
		return d.streams.RestUntil()
	}
	return never
}

// donate reads for a peer in the background. A read that fails means that the
// disk has rotted since it was written. Memory is still right, and repairs it.
func (d *donor) donate(to int, step catchup.Step) {
	var piece *catchup.Piece
	var rot error
	var took time.Duration
	name, epoch := d.beacons.Names.Own(), d.seat.voters.Epoch
	read := func() error {
		start := d.env.Now()
		piece, rot = step.Read()
		took = d.env.Now() - start
		return nil
	}
	d.background(DonorWorker, func() error {
		if step.Yields {
			_ = d.env.AtLowPriority(read)
		} else {
			_ = read()
		}
		if piece != nil { // not at low priority, since sending takes locks that the loop needs
			// The format is looked up after the read, which may have found a newer cut.
			w := appendHeader(d.pieceFrame[:0], kindStreamPiece, name, d.Handover.format.Get(), epoch)
			piece.Write(&w)
			d.env.Send(to, w, true)
			d.pieceFrame = w
		}
		return nil
	}, func() {
		d.streams.Done(d.env.Now(), to, step, took)
		if step.Bundle && to >= roster.FirstSeat {
			d.saved.keepsLogUntil = d.now + d.Protocol.Timeouts.Stuck()
		}
		if step.Bundle {
			d.saved.manager.RestScrub(d.now + d.streams.LongestSilence())
		}
		if damage, ok := errors.AsType[*checkpoint.Damage](rot); ok {
			d.saved.manager.Suspect(damage)
		} else if rot != nil {
			d.barriers.replaceLog(rot)
		}
	})
}

// surveyLog goes on in the background until the index covers all that the log holds.
func (d *donor) surveyLog(survey *catchup.Survey) {
	var done bool
	d.surveying = true
	d.background(DonorWorker, func() error { done = survey.Step(); return nil }, func() {
		if !done {
			d.surveyLog(survey)
			return
		}
		d.surveying = false
		d.log.extendIndex(survey)
		for from, m := range d.deferred {
			if m != nil {
				d.hear(from, m)
			}
		}
	})
}

func (d *donor) lost(peer int) {
	d.streams.Lost(peer)
	d.deferred[peer] = nil
}
