package replica

import (
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// This file carries the machine's idea of the time to the protocol, and from one process to the next. Package clock says why.

// tellTime gives the protocol the time by which it votes, and gives late batches theirs.
func (n *Node) tellTime() {
	t := paxos.Time{Own: int64(n.beacons.Time.OwnTime())}
	if n.paxos.MayCoordinate() && n.beacons.Time.KeepsTime(n.now) {
		t.Cluster = int64(n.beacons.Time.Stamp(n.executor.Summary().Clock))
	}
	n.paxos.SetTime(t)
}

// Distance returns this replica's round trip to a majority, by which a stamp may be older than timeouts.LateStamp.
func (n *Node) Distance() time.Duration {
	if n.standing == blank {
		return 0
	}
	return n.paxos.Distance()
}

// recallTime comes before the first beacon.
func (n *Node) recallTime(lag clock.Lag) {
	var kept marker.Times
	if n.Stopwatch != nil {
		kept = n.Stopwatch.Get(n.Protocol.Disk)
	}
	if n.Stopwatch != nil && kept.Floor == 0 {
		kept = n.Stopwatch.OfCluster(n.Name().Cluster)
	}
	n.beacons.Time.Recall(lag, clock.Reckoning{
		Calendar: command.Time(kept.Calendar), Floor: command.Time(kept.Floor), Anchor: kept.Cluster != 0, Tentative: kept.Tentative,
	})
}

// tellKeptTime answers a beacon for a blank Node whose machine is an anchor of that cluster.
// It may never hear enough votes to get a folder, and the others may have rebooted.
func (n *Node) tellKeptTime(to int, cluster uint64, b *beacon.Beacon) {
	if n.standing != blank || n.Stopwatch == nil {
		return
	}
	if kept := n.Stopwatch.OfCluster(cluster); kept.Floor != 0 {
		n.sender.sendKeptTime(to, b.AnswerWith(command.Time(max(kept.Calendar, kept.Floor)), kept.Tentative))
	}
}

// rememberTime follows each round of beacons, or a follower's look at the cluster's time.
func (n *Node) rememberTime() {
	if n.beacons.Time.Reckoning().Floor != 0 && n.Stopwatch != nil {
		if err := n.Stopwatch.Set(n.timesToKeep); err != nil {
			n.stop(fmt.Errorf("marker: %w", err))
		}
	}
	n.saveLag()
}

func (n *Node) timesToKeep() marker.Times {
	r := n.beacons.Time.Reckoning()
	times := marker.Times{Folder: n.Protocol.Disk, Calendar: int64(r.Calendar), Floor: int64(r.Floor), Tentative: r.Tentative}
	if r.Anchor {
		times.Cluster = n.Name().Cluster
	}
	return times
}

func (n *Node) saveLag() {
	if lag, due := n.beacons.Time.LagToSave(); due && !n.savingLag {
		n.savingLag = true
		n.background(SpareWorker, func() error { return n.label.SaveLag(lag) }, func() {
			n.savingLag = false
			n.beacons.Time.SavedLag(lag)
		})
	}
}
