package joining

import (
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Timekeeper carries the machine's idea of the time to the protocol, and from one process to the next. Package clock says why.
type Timekeeper struct {
	shared  *shared.State
	local   *localcopy.Copy
	beacons *beacon.Exchange
	sender  *frames.Sender

	// savingLag means that the label is being given a new one.
	savingLag bool
}

// NewTimekeeper returns one that has yet to RecallTime.
func NewTimekeeper(state *shared.State, local *localcopy.Copy, beacons *beacon.Exchange, out *frames.Sender) *Timekeeper {
	return &Timekeeper{shared: state, local: local, beacons: beacons, sender: out}
}

// TellTime gives the protocol the time by which it votes, and gives late batches theirs.
func (t *Timekeeper) TellTime() {
	now := paxos.Time{Own: int64(t.beacons.Time.OwnTime())}
	if t.local.Paxos.MayCoordinate() && t.beacons.Time.KeepsTime(t.shared.Now) {
		now.Cluster = int64(t.beacons.Time.Stamp(t.local.Executor.Summary().Clock))
	}
	t.local.Paxos.SetTime(now)
}

// RecallTime comes before the first beacon.
func (t *Timekeeper) RecallTime(lag clock.Lag) {
	var kept marker.Times
	if t.shared.Stopwatch != nil {
		kept = t.shared.Stopwatch.Get(t.shared.Protocol.Disk)
	}
	if t.shared.Stopwatch != nil && kept.Floor == 0 {
		kept = t.shared.Stopwatch.OfCluster(t.shared.Name().Cluster)
	}
	t.beacons.Time.Recall(lag, clock.Reckoning{
		Calendar: command.Time(kept.Calendar), Floor: command.Time(kept.Floor), Anchor: kept.Cluster != 0, Tentative: kept.Tentative,
	})
}

// TellKeptTime answers a beacon for a blank Node whose machine is an anchor of that cluster.
// It may never hear enough votes to get a folder, and the others may have rebooted.
func (t *Timekeeper) TellKeptTime(to int, cluster uint64, b *beacon.Beacon) {
	if t.shared.Standing != shared.Blank || t.shared.Stopwatch == nil {
		return
	}
	if kept := t.shared.Stopwatch.OfCluster(cluster); kept.Floor != 0 {
		t.sender.SendKeptTime(to, b.AnswerWith(command.Time(max(kept.Calendar, kept.Floor)), kept.Tentative))
	}
}

// RememberTime follows each round of beacons, or a follower's look at the cluster's time.
func (t *Timekeeper) RememberTime() {
	if t.beacons.Time.Reckoning().Floor != 0 && t.shared.Stopwatch != nil {
		if err := t.shared.Stopwatch.Set(t.timesToKeep); err != nil {
			t.shared.Stop(fmt.Errorf("marker: %w", err))
		}
	}
	t.saveLag()
}

func (t *Timekeeper) timesToKeep() marker.Times {
	r := t.beacons.Time.Reckoning()
	times := marker.Times{Folder: t.shared.Protocol.Disk, Calendar: int64(r.Calendar), Floor: int64(r.Floor), Tentative: r.Tentative}
	if r.Anchor {
		times.Cluster = t.shared.Name().Cluster
	}
	return times
}

func (t *Timekeeper) saveLag() {
	if lag, due := t.beacons.Time.LagToSave(); due && !t.savingLag {
		t.savingLag = true
		t.shared.Background(shared.SpareWorker, func() error { return t.shared.Label.SaveLag(lag) }, func() {
			t.savingLag = false
			t.beacons.Time.SavedLag(lag)
		})
	}
}
