package localcopy

import (
	"cmp"
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// A replica that was away for long has to fetch a state, and then has no use for its own in memory. So it
// stops loading that once its peers say that their logs have moved on, and replays its own only for the promises and votes.
//
// Its Node then acts as a hollow one, which applies nothing and accepts nothing. But the folder is whole, and
// is given up only with the usual proof. If a peer has the history, or no transfer begins, the next Node loads the state after all.

var errOutrun = errors.New("the peers are far ahead of the saved state")

// loadUnlessOutrun leaves the machine empty, and sets unloaded, if the hint comes before the end.
func (f *LoadedFolder) loadUnlessOutrun(s *shared.Settings, env shared.Env) error {
	err := f.store.Load(f.Machine, func(n int, work func(int) error) error {
		if s.Handover.Outrun.Passes(f.Cover.Identity.Cluster, f.Cover.Roster.Epoch, f.Cover.Base) {
			return errOutrun
		}
		return env.Each(n, work)
	})
	if !errors.Is(err, errOutrun) {
		return err
	}
	s.Trace.Print("left its state unloaded")
	s.Log.Info("the other replicas are far ahead, so the saved state is not loaded", "base", f.Cover.Base)
	f.Machine.Close()
	f.beginMachine(s)
	f.unloaded = true
	return nil
}

// mayYetLoad reports a state that is whole in the folder, and not in the machine.
func (f *Fetcher) mayYetLoad() bool { return f.saved.unloaded && !f.saved.givenUp() }

// fetchOrLoad asks the peers for their logs, since the hint speaks only of the newer half of each. It begins
// a transfer once all have said no. It ends the Node if one has the history, or if no transfer begins in time.
func (f *Fetcher) fetchOrLoad() {
	now := f.shared.Now
	f.loadAt = cmp.Or(f.loadAt, now+f.shared.Protocol.Timeouts.Outage())
	if !f.history.Reading() && f.history.Stalled(now, false) {
		if started := f.history.Start(now, f.paxos.Base(), f.donors.isAhead, f.request); !started {
			f.beginTransfer()
		}
	}
	switch {
	case f.shared.Standing == shared.Fetching:
		f.loadAt = 0
	case f.history.Waiting() || now >= f.loadAt:
		f.history.Stop(f.request)
		f.shared.Trace.Print("loaded its state after all")
		f.shared.Log.Info("the saved state is loaded after all")
		f.shared.Stop(shared.ErrReopen)
	}
}
