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
// is given up only with the usual proof. If no transfer begins, the next Node loads the state after all.

var errOutrun = errors.New("the peers' logs begin after the saved state")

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

// loadAfterAll follows each attempt to begin a transfer. It ends a Node whose peers have not kept to the hint.
func (f *Fetcher) loadAfterAll() {
	if !f.saved.unloaded || f.saved.givenUp() || f.shared.Standing == shared.Fetching {
		f.loadAt = 0
		return
	}
	f.loadAt = cmp.Or(f.loadAt, f.shared.Now+f.shared.Protocol.Timeouts.Outage())
	if f.shared.Now >= f.loadAt {
		f.shared.Trace.Print("loaded its state after all")
		f.shared.Stop(shared.ErrReopen)
	}
}
