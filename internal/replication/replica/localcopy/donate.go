package localcopy

import (
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// donor serves followers, and peers that are catching up, from this replica's log and saved state.
// The reading is done by a worker, a piece at a time.
type donor struct {
	shared  *shared.State
	beacons *beacon.Exchange
	log     *Log
	saved   *Saved
	// barriers replaces a part of the log that is found to be damaged.
	barriers *Barriers
	slots    *Slots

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
	readable := max(d.saved.keptLogBytes()-wal.AheadFiles*d.shared.Bounds.LogFileBytes, 0)
	if base, ok := d.log.index.BaseAt(d.log.End - min(d.log.End, uint64(readable/2))); ok {
		offer.HistoryFrom = min(offer.HistoryFrom, base)
	}
	return offer
}

// Offer leaves out a state that is known to be wrong.
func (c *Copy) Offer() catchup.Offer {
	offer := c.Donor.offer()
	if c.Digests.outvoted || c.Saved.IsParents() {
		offer.Offer = checkpoint.Offer{}
	}
	return offer
}

func (d *donor) Hear(from int, m *catchup.Request) {
	newest := catchup.Newest{Cut: d.saved.Store.View().Head.ID, LogStart: d.log.Start}
	if o := d.slots.Ownership; m.IsHistory() && m.Base == 0 && o != nil && o.Born != 0 {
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

// Serve reads a piece for each peer whose link has room. So the link sets the
// pace, and holds as many pieces as it needs. It returns when a rest ends, if one is under way.
func (d *donor) Serve() (next time.Duration) {
	for to := range d.shared.Protocol.Replicas + follow.AllSeats {
		if to >= d.shared.Protocol.Replicas {
			to += roster.FirstSeat - d.shared.Protocol.Replicas
		}
		if !d.streams.Serving(to) || d.shared.Env.BulkBytes(to) >= d.shared.Bounds.PieceBytes {
			continue
		}
		if step, ok := d.streams.Next(d.shared.Now, to, d.log.durable); ok {
			d.donate(to, step)
		}
	}
	if d.shared.Now < d.streams.RestUntil() {
		return d.streams.RestUntil()
	}
	return shared.Never
}

// donate reads for a peer in the background. A read that fails means that the
// disk has rotted since it was written. Memory is still right, and repairs it.
func (d *donor) donate(to int, step catchup.Step) {
	var piece *catchup.Piece
	var rot error
	var took time.Duration
	name, epoch := d.beacons.Names.Own(), d.shared.Membership.Voters.Epoch
	read := func() error {
		start := d.shared.Env.Now()
		piece, rot = step.Read()
		took = d.shared.Env.Now() - start
		return nil
	}
	d.shared.Background(shared.DonorWorker, func() error {
		if step.Yields {
			_ = d.shared.Env.AtLowPriority(read)
		} else {
			_ = read()
		}
		if piece != nil { // not at low priority, since sending takes locks that the loop needs
			// The format is looked up after the read, which may have found a newer cut.
			w := frames.AppendHeader(d.pieceFrame[:0], frames.KindStreamPiece, name, d.shared.Handover.Format.Get(), epoch)
			piece.Write(&w)
			d.shared.Env.Send(to, w, true)
			d.pieceFrame = w
		}
		return nil
	}, func() {
		d.streams.Done(d.shared.Env.Now(), to, step, took)
		if step.Bundle && to >= roster.FirstSeat {
			d.saved.keepsLogUntil = d.shared.Now + d.shared.Protocol.Timeouts.Stuck()
		}
		if step.Bundle {
			d.saved.Manager.RestScrub(d.shared.Now + d.streams.LongestSilence())
			d.saved.Manager.KeepFresh(d.shared.Now + d.shared.Protocol.Timeouts.Outage())
		}
		if damage, ok := errors.AsType[*checkpoint.Damage](rot); ok {
			d.saved.Manager.Suspect(damage)
		} else if rot != nil {
			d.barriers.replaceLog(rot)
		}
	})
}

// surveyLog goes on in the background until the index covers all that the log holds.
func (d *donor) surveyLog(survey *catchup.Survey) {
	var done bool
	d.surveying = true
	d.shared.Background(shared.DonorWorker, func() error { done = survey.Step(); return nil }, func() {
		if !done {
			d.surveyLog(survey)
			return
		}
		d.surveying = false
		d.log.extendIndex(survey)
		for from, m := range d.deferred {
			if m != nil {
				d.Hear(from, m)
			}
		}
	})
}

func (d *donor) Lost(peer int) {
	d.streams.Lost(peer)
	d.deferred[peer] = nil
}
