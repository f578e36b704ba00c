package store

import (
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// Each lane has a collector, but the pace is the whole store's: growth anywhere takes the place of what has ended anywhere,
// and what is left of it makes every collector owe the same part of a lap. So garbage is bounded as it is in one table.

// laneCollectors belong to the collector of the whole store.
type laneCollectors struct {
	all []*collector
	// next is the first that is asked for what has ended.
	next int
	// runApart means that the lanes were set apart for the commands in hand, and are likely to be for the next.
	runApart bool
}

const (
	// wholeLap makes a collector owe one, whatever it has done in advance.
	wholeLap = 2
	// mostOwedLaps is what a lane may leave until it is next set apart.
	mostOwedLaps = 1.0 / LittleOfALap
)

// usedLanes are none until some record has come to one.
func (s *collector) usedLanes() []*collector {
	if !s.store.Lanes.used {
		return nil
	}
	return s.lanes.all
}

// deleteExpiredAnywhere is DeleteExpired for the collector's own table, or else for the next lane that has any.
func (s *collector) deleteExpiredAnywhere() (taken int) {
	taken = s.DeleteExpired()
	lanes := s.usedLanes()
	for tried := 0; taken == 0 && tried < len(lanes); tried++ {
		s.lanes.next = (s.lanes.next + 1) % len(lanes)
		if l := lanes[s.lanes.next]; l.store.Expiries.mayHaveEnded(l.store.Clock) {
			taken = l.DeleteExpired()
		}
	}
	return taken
}

func (s *collector) chargeLanes(laps float64) {
	if laps > 0 {
		for _, l := range s.usedLanes() {
			l.Pace.OwedLaps = min(l.Pace.OwedLaps+laps, 1)
		}
	}
}

// sweepWhatLanesOwe leaves a little to their own threads, if they have such.
func (s *collector) sweepWhatLanesOwe() {
	swept := false
	for _, l := range s.usedLanes() {
		if !s.lanes.runApart {
			l.store.limitExpiries()
		}
		if l.Pace.OwedLaps > mostOwedLaps || l.Pace.OwedLaps > 0 && !s.lanes.runApart {
			l.sweepOwed()
			swept = true
		}
	}
	if swept {
		s.hearLanes()
	}
}

func (s *collector) sweepOwed() {
	for s.Pace.OwedLaps > 0 {
		s.advance()
	}
}

// hearLanes must follow any sweeping in them.
func (s *collector) hearLanes() {
	s.store.Place.lanesShed = false
	for _, l := range s.usedLanes() {
		if l.Pace.freed != (price.Footprint{}) {
			s.Pace.reclaimed(l.Pace.freed)
			l.Pace.freed = price.Footprint{}
		}
		if l.store.Place.Sheds() {
			s.store.Place.lanesShed = true
		}
	}
}

// furthestBehind is the collector that time to spare should go to, so that all go round together. One that sheds comes first.
func (s *collector) furthestBehind() *collector {
	last := s
	for _, l := range s.usedLanes() {
		if last.store.Place.SheddingLaps > 0 {
			break
		}
		if l.store.Place.SheddingLaps > 0 || l.Pace.travelled < last.Pace.travelled {
			last = l
		}
	}
	return last
}

// LaneSweeper is for whoever runs a lane apart from the others.
type LaneSweeper struct{ collector *collector }

// Lane returns that of the store's i-th lane.
func (s *Sweeper) Lane(i int) LaneSweeper { return LaneSweeper{s.Records.lanes.all[i]} }

// Owes reports that the lane should be run even if it has no commands.
func (l LaneSweeper) Owes() bool { return l.collector.Pace.OwedLaps > 0 }

// SetApart lets the lane run beside others. It must then be followed by Rejoin, when all have stopped.
func (l LaneSweeper) SetApart() {
	const mostCreditBytes = 16 << 10 // records are deleted some at a time, which makes room for as many
	c := l.collector
	c.store.lane.apart = true
	size := c.store.RecordsFootprint()
	c.Pace.paid = c.Pace.paid.AtLeast(size).AtMost(size.Plus(price.Footprint{MemoryBytes: mostCreditBytes, SnapshotBytes: mostCreditBytes}))
}

// KeepPace is for a lane that is apart. Its new records take the places of its own that have ended.
func (l LaneSweeper) KeepPace() {
	c := l.collector
	c.Pace.paid = c.Pace.paid.AtLeast(c.makeRoom())
	c.sweepOwed()
}

// Rejoin ends the time apart of all lanes.
func (s *Sweeper) Rejoin() {
	for _, l := range s.store.Lanes.All {
		if l.lane.apart {
			l.lane.rejoin()
		}
	}
	s.Records.hearLanes()
}

// ExpectApart says whether lanes are set apart for the commands in hand.
func (s *Sweeper) ExpectApart(apart bool) { s.Records.lanes.runApart = apart }
