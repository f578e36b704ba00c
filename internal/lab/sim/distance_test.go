package sim

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var distances = flag.Int("distances", 36, "how many links TestCatchUpEndsWhereverAFollowerKeepsUp draws")

// outing is one replica's absence, and the link over which it must return.
type outing struct {
	store     string
	replicas  int
	roundTrip time.Duration
	// width is the link as a multiple of what a follower is sent.
	width float64
	// away is how long it is down. With none, its disk is wiped.
	away time.Duration
}

// stores fill a cluster, and return the next command of a steady load and the time between two.
var stores = map[string]struct {
	shape func(shape) shape
	fill  func(*story) (next func() command.Command, gap time.Duration)
}{
	// The log lives for about 100 ms.
	"short-log": {
		func(s shape) shape { s.logBytes, s.chunks, s.checkpointBytes = 64<<10, 32, 2<<10; return s },
		func(s *story) (func() command.Command, time.Duration) {
			s.do("repeat 250 via 1 TH.ADD key-# 1")
			return func() command.Command { return add(fmt.Sprint("key-", s.rand.IntN(250)), 1).command }, 5 * ms
		},
	},
	// Nothing compresses, and the changes are nearly as large as the commands.
	"crowded": {
		shape.crowd,
		func(s *story) (func() command.Command, time.Duration) {
			c := s.newCrowd()
			return func() command.Command { return c.command(s.rand.IntN(crowdBatches)) }, 10 * ms
		},
	},
	// Budgets with open holds come and go, and nothing removes those holds by name.
	"holds": {
		shape.crowd,
		func(s *story) (func() command.Command, time.Duration) {
			const alive = 130
			budget := 0
			next := func() command.Command {
				budget++
				cmd := command.AppendGroup(nil, command.KindMulti, 1+crowdBatchKeys)
				for range crowdBatchKeys {
					name := make([]byte, 0, crowdKeyBytes)
					for len(name) < crowdKeyBytes {
						name = binary.LittleEndian.AppendUint64(name, s.rand.Uint64())
					}
					cmd = command.Op{Kind: command.KindReserve, Key: fmt.Append(nil, "b", budget), Hold: name, TTLMs: 1 << 20}.Append(cmd)
				}
				return command.Op{Kind: command.KindDel, Key: fmt.Append(nil, "b", budget-alive)}.Append(cmd)
			}
			for range alive {
				s.runRaw(next())
			}
			return next, 10 * ms
		},
	},
	"least-bounds": {
		func(s shape) shape { s.maxDiskBytes, s.barrierEvery = leastDiskBytes, 100*ms; return s },
		func(s *story) (func() command.Command, time.Duration) {
			b := s.newBallast()
			b.fill()
			return func() command.Command { return b.command(command.KindMSet, command.KindSet, s.rand.IntN(b.batches-1)) }, 20 * ms
		},
	},
}

func drawOuting(seed uint64) (outing, *rand.Rand) {
	r := rand.New(rand.NewPCG(seed, 2))
	return outing{
		store:     pick(r, "short-log", "short-log", "short-log", "crowded", "crowded", "holds", "least-bounds"),
		replicas:  pick(r, 3, 5),
		roundTrip: pick(r, 2*ms, 20*ms, 82*ms, 200*ms),
		width:     pick(r, 1.5, 1.5, 3, 100),
		away:      pick(r, 0, 50*ms, 300*ms, 2*time.Second),
	}, r
}

func TestCatchUpEndsWhereverAFollowerKeepsUp(t *testing.T) {
	longtest.Mark(t)
	for seed := range uint64(*distances) {
		o, r := drawOuting(seed)
		t.Run(fmt.Sprintf("%d:%v", seed, o), func(t *testing.T) {
			t.Parallel()
			shape := stores[o.store].shape(plainShape(o.replicas))
			shape.readAheadBytes = int(shape.logBytes) // as under the least bounds
			s := newStory(shape)
			s.play(t, func() {
				s.rand, s.diskTime, s.jitter = r, pick(r, 0, ms, 3*ms), pick(r, 0, ms)
				t.Log(s.goOut(o))
			})
		})
	}
}

// goOut gives the replica as long as its link's spare third would need for four states and
// all that it has missed, and 25 round trips. It must then stay level on live traffic alone.
func (s *story) goOut(o outing) (report string) {
	m := s.machines[o.replicas-1]
	s.steadyLoad(stores[o.store].fill(s))
	way := &thinWay{id: m.id, bytesPerSecond: math.MaxInt32}
	s.thin = way
	s.runFor(time.Second)
	perSecond := way.liveBytes
	way.bytesPerSecond, way.delay = int(o.width*float64(perSecond)), o.roundTrip/2-s.delay
	way.socketBytes, way.fair = pick(s.rand, 0, m.bounds().ReadAheadBytes/4), s.chance(0.5)
	for to := range s.links[m.id] {
		s.links[m.id][to].slow = way.delay
	}

	if o.away == 0 {
		m.wipe()
	}
	m.crash()
	s.runFor(o.away + s.upTo(50*ms))
	s.tracef("> back")
	m.start()
	began, size := s.now, storeOn(s.machines[0]).View().Head.Size
	owed := 4*float64(size.Owners+size.Dependents)/float64(perSecond) + o.away.Seconds()
	limit := time.Duration(owed/(o.width-1)*float64(time.Second)) + 25*o.roundTrip + time.Second
	level := func() bool { return m.ready() && !m.process.node.Fetching() }
	if !s.runUntil(limit, level) {
		s.failf("it has not caught up after %v:%s", limit, s.describe())
	}
	report = fmt.Sprintf("took %v of %v, %d installs", s.now-began, limit, s.reached["installed a snapshot"])

	s.runFor(2*o.roundTrip + 200*ms)
	before := way.bulkBytes
	if s.runUntil(time.Second, func() bool { return !m.ready() }) || way.bulkBytes-before > perSecond/10 {
		s.failf("it fell behind again, and was sent %d bytes:%s", way.bulkBytes-before, s.describe())
	}
	s.thin = nil
	return report
}

// steadyLoad keeps to the first two replicas, so that it does not depend on the last.
func (s *story) steadyLoad(next func() command.Command, gap time.Duration) {
	s.loading = true
	var again func()
	again = func() {
		if s.loading {
			s.submitRaw(s.machines[s.rand.IntN(2)], []command.Command{next()}, func([]command.Reply) {})
			s.after(gap, again)
		}
	}
	again()
}
