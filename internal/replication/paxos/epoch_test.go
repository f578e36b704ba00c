package paxos

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

func TestAStopCountsOnlyAloneAndOnTime(t *testing.T) {
	const era, now = 7, int64(time.Hour)
	stop := func(epoch, era uint64, age time.Duration) *Batch {
		return &Batch{Kind: Routine, Stamp: now - int64(age), era: era, inEra: true, stop: new(roster.Of(epoch, []string{"a:1"}))}
	}
	sound := stop(1, era, 0)
	for name, c := range map[string]struct {
		barriers []*Batch
		want     *roster.Roster
	}{
		"alone":                    {[]*Batch{sound}, sound.stop},
		"beside a checkpoint":      {[]*Batch{{Kind: Checkpoint}, sound}, sound.stop},
		"beside one that is void":  {[]*Batch{sound, stop(1, era-1, 0)}, sound.stop},
		"before a Join":            {[]*Batch{sound, {Kind: Join}}, nil},
		"after a Join":             {[]*Batch{{Kind: Join}, sound}, nil},
		"beside another":           {[]*Batch{sound, stop(1, era, 0)}, nil},
		"from an earlier era":      {[]*Batch{stop(1, era-1, 0)}, nil},
		"stranded":                 {[]*Batch{stop(1, era, time.Minute)}, nil},
		"for an epoch beyond next": {[]*Batch{stop(2, era, 0)}, nil},
	} {
		if got := (&base{eraStart: era}).stopAmong(c.barriers, moment{time: now}); got != c.want {
			t.Errorf("a Stop %s gives %v", name, got)
		}
	}
}

func coverAtAStop() (before, after Cover) {
	before = Cover{Base: 9, Format: format.Eight, joined: rejoin.Incarnations{rejoin.Named(3, 1), rejoin.Named(70_000, 2), rejoin.Named(1, 3)}}
	for id, joined := range before.joined[:3] {
		before.parts = append(before.parts, part{LaneID{id, joined}, 5, []pick{{7, firstBits(id + 1)}}})
	}
	next := roster.Of(1, []string{"x:1", "y:1", "c:1"})
	next.Members[2].Was = 2
	return before, before.Under(next)
}

func TestAStopClosesEveryLaneAndKeepsWhatIsCoveredOfOneThatGoesOn(t *testing.T) {
	before, after := coverAtAStop()
	read, err := ParseCover(after.Encode())
	if err != nil || !slices.Equal(read.Roster.Encode(), after.Roster.Encode()) || read.Roster.Since != before.Base {
		t.Fatalf("read %+v: %v", read, err)
	}
	n := New(Config{Replicas: 3}, read)
	for _, p := range before.parts {
		if !n.lanes.closed(p.lane) {
			t.Errorf("lane %v is open", p.lane)
		}
	}
	if kept, fresh := n.lanes.all[2], n.lanes.all[0]; kept.settled != 5 || kept.covered[7] != firstBits(3) || fresh.settled != 1 || len(fresh.covered) != 0 {
		t.Errorf("the lanes are %+v and %+v", kept, fresh)
	}
}

func TestEveryAcceptorOfAnEpochHasPromisedItsFirstBallot(t *testing.T) {
	_, after := coverAtAStop()
	if n := New(Config{ID: 1, Replicas: 3}, after); n.acceptor.promised.less(n.base.firstBallot()) || n.base.firstBallot().round == 0 {
		t.Errorf("it has promised %v, so a lower ballot could choose what the leader will contradict", n.acceptor.promised)
	}
}

func TestASyncFromBeforeAStopMakesNothingAfterItDurable(t *testing.T) {
	before, after := coverAtAStop()
	n := New(Config{Replicas: 3}, before)
	n.Start(0, 0)
	n.log.sealed, n.log.syncing = durability{votesEnd: 100, accepted: acceptance{ballot{round: 5}, 100}}, true
	n.Succeed(0, Config{Replicas: 3}, after)
	if n.Synced(); n.log.durable != (durability{}) {
		t.Errorf("it would announce %+v", n.log.durable)
	}
}
