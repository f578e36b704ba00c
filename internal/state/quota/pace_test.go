package quota

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// shortLived gives the i-th of some commands, each of which adds something that soon ends.
var shortLived = map[string]func(i int, now command.Time) command.Command{
	"windows": func(i int, _ command.Time) command.Command { return parse(fmt.Sprintf("window w%d 1 5 1", i)) },
	"removed keys": func(i int, _ command.Time) command.Command {
		return parse(fmt.Sprintf("multi set k%d 1; del k%[1]d", i))
	},
	"ids":          func(i int, _ command.Time) command.Command { return parse(fmt.Sprintf("once id%d 1 incrby pool 0", i)) },
	"lapsed holds": func(i int, _ command.Time) command.Command { return parse(fmt.Sprintf("reserve pool h%d 0 1", i)) },
	"dropped holds": func(i int, _ command.Time) command.Command {
		if i%4 == 3 { // not in the command that opens them, where they would never be stored
			return parse("multi del pool; set pool 1")
		}
		return parse(fmt.Sprintf("reserve pool dropped%d 0 100000", i))
	},
	"sessions": func(i int, now command.Time) command.Command {
		return numbered(parse("incrby pool 0"), command.NewSessionID(now, uint64(i)), 1, 0)
	},
}

// pair is a proposer that has all the time in the world to sweep, and a follower that has none.
type pair struct {
	*lanes
	t        *testing.T
	follower *Machine
	// mostAlive is the most records that the proposer has held.
	mostAlive price.Footprint
}

func newPair(t *testing.T, config capacity.Config) *pair {
	p := &pair{lanes: newLanes(config), t: t, follower: NewMachine(config)}
	p.run(parse("set pool 1"))
	return p
}

// run reports whether the command was admitted.
func (p *pair) run(c command.Command) bool {
	p.now++ // so that no two holds share a deadline
	if p.do(c).Code() != 0 {
		return false
	}
	apply(p.follower, c, p.now)
	p.mostAlive = p.mostAlive.AtLeast(p.m.store.RecordsFootprint())
	limits := p.m.store.Limits
	// This is stricter than MaxFootprint, of which the records and the sessions could each use the other's part.
	mostRecords := p.mostAlive.AtLeast(limits.Records).Plus(limits.Records.Over(capacity.ShortestLap))
	if size := p.follower.store.RecordsFootprint(); !size.Within(mostRecords) {
		p.t.Fatalf("the follower's records take %+v, and may take %+v", size, mostRecords)
	}
	if size, most := p.follower.sessions.Footprint, limits.Sessions; !size.Within(most) {
		p.t.Fatalf("the follower's sessions take %+v, and may take %+v", size, most)
	}
	return true
}

func (p *pair) passBarrier() {
	p.now += 2 * command.Millisecond
	p.m.Barrier(p.now)
	p.follower.Barrier(p.now)
	p.m.SweepAll()
}

func TestApplyingReclaimsAsFastAsCommandsAdd(t *testing.T) {
	for name, cmd := range shortLived {
		for _, lasting := range []float64{0, 0.5, 0.97} {
			t.Run(fmt.Sprint(name, " beside ", lasting), func(t *testing.T) {
				t.Parallel()
				p := newPair(t, capacity.Config{Chunks: 16, MaxMemoryBytes: 512 << 10, MaxSnapshotBytes: 400 << 10, SessionHorizon: time.Millisecond})
				for i := 0; p.m.Fullness() < lasting; i++ {
					p.run(parse(fmt.Sprintf("set lasting%d 1", i)))
				}
				for i, admitted := 0, 0; admitted < 8000; i++ {
					if p.run(cmd(i, p.now)) {
						admitted++
					} else {
						if name == "ids" {
							p.now += record.IdGrace // until then a barrier frees nothing
						}
						p.passBarrier()
					}
				}
			})
		}
	}
}

// A follower that is as good as empty touches little memory, however much its bound allows.
func TestGarbageStaysInProportionToWhatIsAlive(t *testing.T) {
	p := newPair(t, capacity.Config{Chunks: 16, MaxMemoryBytes: 2 << 20})
	for i := range 30_000 {
		if p.run(shortLived["windows"](i, p.now)); i%1000 == 0 {
			p.passBarrier()
		}
		if size := p.follower.store.RecordsFootprint(); i > 1000 && !size.Within(p.mostAlive.Times(3)) {
			t.Fatalf("the follower holds %+v, and no more than %+v was ever alive", size, p.mostAlive)
		}
	}
}

// The nodes of lapsed holds are outside the table, and keys must get their room too.
func TestKeysTakeTheRoomOfLapsedHolds(t *testing.T) {
	p := newPair(t, capacity.Config{Chunks: 16, MaxMemoryBytes: 4 << 20})
	for i := 0; p.run(shortLived["lapsed holds"](i, p.now)); i++ {
	}
	p.passBarrier()
	for i := 0; p.run(parse(fmt.Sprintf("set %0500d 1", i))); i++ {
	}
}

func TestSweepAllLeavesNothingThatHasEnded(t *testing.T) {
	m := NewMachine(capacity.Config{Chunks: 16, SessionHorizon: time.Millisecond})
	apply(m, parse("set pool 1"), epoch)
	empty := m.Footprint()
	for _, name := range []string{"windows", "removed keys", "ids", "dropped holds", "lapsed holds", "sessions"} {
		for i := range 2000 {
			apply(m, shortLived[name](i, epoch), epoch+command.Time(i))
		}
		m.Sweep() // a lap may begin anywhere
	}
	for _, line := range []string{"reserve pool left 0 100000", "del pool", "set pool 1"} { // after the last Sweep
		apply(m, parse(line), at(1))
	}
	m.Barrier(at(5) + record.IdGrace)
	if m.SweepAll(); m.Footprint() != empty {
		t.Errorf("it holds %+v, and held %+v before", m.Footprint(), empty)
	}
}

// Bringing a record back to life adds nothing, and so drives no sweeping. This client knows where the
// sweeper of a replica with no time to spare is, and keeps alive just the records that it comes to next.
func TestRecordsThatDodgeTheSweeperStayInsideTheBound(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	config := capacity.Config{Chunks: 16, MaxMemoryBytes: 4 << 20, MaxSnapshotBytes: 4 << 20}
	proposer, busy, now := NewMachine(config), NewMachine(config), epoch
	run := func(text string, args ...any) (admitted bool) {
		c := parse(fmt.Sprintf(text, args...))
		if admitted = admits(proposer, c); admitted {
			apply(proposer, c, now)
			apply(busy, c, now)
		}
		return admitted
	}
	for i := 0; proposer.Fullness() < 0.5; i++ {
		run("window brief%d 1 5 1", i)
	}
	for lasting, full := 0, false; !full; {
		now += 10 * command.Millisecond
		proposer.store.Clock, busy.store.Clock = now-command.Millisecond, now-command.Millisecond
		proposer.SweepAll()
		var next []string
		at := busy.sweeper.Records.Cursor
		busy.store.Table.Walker.Sweep(at, store.LongPageRecords, func(_ table.Space, name, _ []byte) { next = append(next, string(name)) })
		for _, name := range next {
			if strings.HasPrefix(name, "brief") {
				run("window %s 1 5 1", name)
			}
		}
		for ; busy.sweeper.Records.Cursor == at && !full; lasting++ {
			full = !run("set lasting%d 1", lasting)
			if size := busy.Footprint(); !size.Within(config.MaxFootprint()) {
				t.Fatalf("it holds %+v", size)
			}
		}
	}
}
