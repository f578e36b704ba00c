package replica

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// beginTransfer is the only way to lose the state, so this is where the proof is asked for.
func (f *fetcher) beginTransfer() {
	if f.standing == whole && (!f.donors.lacksChosen() || f.paxos.StopIfLeftOut()) {
		return
	}
	if !f.anyOffer() || f.paxos.Err() != nil {
		return
	}
	if suspended := f.saved.manager.Suspend(); !suspended {
		return
	}
	if f.saved.store.View().Fetching() {
		f.trace.Print("resumed a transfer")
	}
	if f.standing == whole {
		f.wholeAt = f.saved.store.View().Head.ID
	}
	f.history.Stop(f.request)
	f.standing.become(fetching)
	f.transfer, f.transferAt = catchup.NewTransfer(f.history, f.saved.store.View().Received()), f.now
	f.Log.Info("fetching a snapshot", "base", f.paxos.Base())
}

func (f *fetcher) advanceTransfer() {
	if f.committing {
		return
	}
	if !f.anyOffer() && !f.transfer.Storing() {
		f.transfer = nil // what it has fetched stays on the disk
		f.standing.become(f.saved.standingAtRest())
		f.history.Stop(f.request)
		return
	}
	for peer := range f.offers {
		f.offers[peer] = f.offerOf(peer)
	}
	f.storeBundle()
	next := f.transfer.Advance(f.now, f.offers, f.leastCut(), f.request)
	switch {
	case next.Install != 0:
		f.install(next.Install)
	case next.ForgetAfter != 0:
		f.trace.Print("lost the donor of its newest chunks")
		f.committing = true
		f.background(StateWorker, func() error { return f.saved.store.ForgetAfter(next.ForgetAfter) }, func() {
			f.committing, f.transfer = false, catchup.NewTransfer(f.history, f.saved.store.View().Received())
		})
	}
}

func (f *fetcher) storeBundle() {
	t := f.transfer
	bundle, ok := t.Unstored()
	if !ok || f.storing {
		return
	}
	f.storing = true
	var received []uint64
	var folded bool
	f.background(StateWorker, func() error {
		before := f.receiver.Folded
		err := f.receiver.Receive(bundle)
		folded = f.receiver.Folded > before
		if _, damaged := errors.AsType[*checkpoint.Damage](err); damaged {
			err = f.saved.store.ForgetAfter(0)
		}
		received = f.saved.store.View().Received()
		if errors.Is(err, checkpoint.ErrBundle) {
			return nil // it is asked for again
		}
		return err
	}, func() {
		f.trace.Print("stored a bundle")
		if folded {
			f.trace.Print("folded what it had fetched")
		}
		f.storing = false
		t.Stored(received)
		f.saved.renewOffer()
		if f.saved.hollow() {
			f.trace.Print("gave up its only copy")
		}
	})
}

// install makes the fetched state the folder's own, and ends this incarnation.
// The state points at a restatement, so no promise, vote or accepted extension
// beyond its cover is lost, whenever the power fails.
func (f *fetcher) install(cut uint64) {
	// A recent restatement will do, and may be all that there is room for.
	if f.log.bytesSinceRestatement() > f.Bounds.LogBytes/4 && f.log.fitsRestatement() {
		f.log.restate()
	}
	logStart := f.log.restatedAt
	if f.log.durable <= logStart {
		return
	}
	f.committing = true
	f.background(StateWorker, func() error { return f.saved.store.Install(logStart) }, func() {
		f.trace.Print("installed a snapshot")
		f.Log.Info("installed a snapshot", "cut", cut, "bytes", f.Totals.fetchedBytes, "took", f.now-f.transferAt)
		f.used = f.machineToReuse()
		f.Handover.filling = true
		f.stop(ErrReopen)
	})
}

// chunks counts those that the transfer has stored.
func (f *fetcher) chunks() (done, total int) { return f.transfer.Progress() }

// gap measures what is left of the transfer.
func (f *fetcher) gap() (unit string, gap float64) {
	return f.transfer.Gap(f.saved.store.View().FetchedSize(), f.paxos.FurthestBase())
}
