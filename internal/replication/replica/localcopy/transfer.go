package localcopy

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// beginTransfer is the only way to lose the state, so this is where the proof is asked for.
func (f *Fetcher) beginTransfer() {
	if !f.saved.givenUp() && (!f.donors.lacksChosen() || f.paxos.StopIfLeftOut()) {
		return
	}
	if !f.anyOffer() || f.paxos.Err() != nil {
		return
	}
	if suspended := f.saved.Manager.Suspend(); !suspended {
		return
	}
	if f.saved.Store.View().Fetching() {
		f.shared.Trace.Print("resumed a transfer")
	}
	if f.shared.Standing == shared.Whole {
		f.wholeAt = f.saved.Store.View().Head.ID
	}
	f.history.Stop(f.request)
	f.shared.Standing.Become(shared.Fetching)
	f.transfer, f.transferAt = catchup.NewTransfer(f.history, f.saved.Store.View().Received()), f.shared.Now
	f.shared.Log.Info("fetching a snapshot", "base", f.paxos.Base())
}

func (f *Fetcher) advanceTransfer() {
	if f.committing {
		return
	}
	if !f.anyOffer() && !f.transfer.Storing() {
		f.transfer = nil // what it has fetched stays on the disk
		f.shared.Standing.Become(f.saved.standingAtRest())
		f.history.Stop(f.request)
		return
	}
	for peer := range f.offers {
		f.offers[peer] = f.offerOf(peer)
	}
	f.storeBundle()
	next := f.transfer.Advance(f.shared.Now, f.offers, f.leastCut(), f.request)
	switch {
	case next.Install != 0:
		f.install(next.Install)
	case next.ForgetAfter != 0:
		f.shared.Trace.Print("lost the donor of its newest chunks")
		f.committing = true
		f.shared.Background(shared.StateWorker, func() error { return f.saved.Store.ForgetAfter(next.ForgetAfter) }, func() {
			f.committing, f.transfer = false, catchup.NewTransfer(f.history, f.saved.Store.View().Received())
		})
	}
}

func (f *Fetcher) storeBundle() {
	t := f.transfer
	bundle, ok := t.Unstored()
	if !ok || f.storing {
		return
	}
	f.storing = true
	var received []uint64
	var folded bool
	f.shared.Background(shared.StateWorker, func() error {
		before := f.receiver.Folded
		err := f.receiver.Receive(bundle)
		folded = f.receiver.Folded > before
		if _, damaged := errors.AsType[*checkpoint.Damage](err); damaged {
			err = f.saved.Store.ForgetAfter(0)
		}
		received = f.saved.Store.View().Received()
		if errors.Is(err, checkpoint.ErrBundle) {
			return nil // it is asked for again
		}
		return err
	}, func() {
		f.shared.Trace.Print("stored a bundle")
		if folded {
			f.shared.Trace.Print("folded what it had fetched")
		}
		f.storing = false
		t.Stored(received)
		f.saved.renewOffer()
		if f.saved.givenUp() {
			f.shared.Trace.Print("gave up its only copy")
		}
	})
}

// install makes the fetched state the folder's own, and ends this incarnation.
// The state points at a restatement, so no promise, vote or accepted extension
// beyond its cover is lost, whenever the power fails.
func (f *Fetcher) install(cut uint64) {
	// A recent restatement will do, and may be all that there is room for.
	if f.log.bytesSinceRestatement() > f.shared.Bounds.LogBytes/4 && f.log.fitsRestatement() {
		f.log.Restate()
	}
	logStart := f.log.restatedAt
	if f.log.durable <= logStart {
		return
	}
	f.committing = true
	f.shared.Background(shared.StateWorker, func() error { return f.saved.Store.Install(logStart) }, func() {
		f.shared.Trace.Print("installed a snapshot")
		f.shared.Log.Info("installed a snapshot", "cut", cut, "bytes", f.shared.Totals.FetchedBytes, "took", f.shared.Now-f.transferAt)
		f.used = f.machineToReuse()
		f.shared.Handover.Filling = true
		f.shared.Stop(shared.ErrReopen)
	})
}

// chunks counts those that the transfer has stored.
func (f *Fetcher) chunks() (done, total int) { return f.transfer.Progress() }

// Gap measures what is left of the transfer.
func (f *Fetcher) Gap() (unit string, gap float64) {
	return f.transfer.Gap(f.saved.Store.View().FetchedSize(), f.paxos.FurthestBase())
}
