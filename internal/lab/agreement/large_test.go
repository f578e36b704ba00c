//go:build !race

package agreement

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// largeHistories take several seconds each.
const largeHistories = 4

func TestFloodsLeaveTwoOrdersAlike(t *testing.T) {
	longtest.Mark(t)
	followMany(t, cmp.Or(*histories, largeHistories), func(seed uint64, t *tools) *world { return newWorld(seed, t).enlarged() })
}

// The room in memory is left out, since it includes what lies unused between the nodes of many holds.
func TestFloodsLeaveTwoSourcesAlike(t *testing.T) {
	longtest.Mark(t)
	compareEngines(t, cmp.Or(*histories, largeHistories), regexp.MustCompile("room in memory"), func(seed uint64, newest format.Number, t *tools) *world {
		return newBroadWorld(seed, newest, t).enlarged()
	})
}

// A large world has floods among its commands. So the index splits and merges, trees of holds are
// deep, counters have their own lists of lapses, sessions have many pages, and more plans are in use than are cached.
type large struct {
	// taken are the commands that would end the holds which floods have opened.
	taken     []command.Command
	pipelines [3]client
	plans     [][]byte
}

const floodCommands = 3000

// enlarged is for a world that has run nothing.
func (w *world) enlarged() *world {
	w.large = new(large)
	w.config.OffHeap, w.config.FeedBytes = w.IntN(2) == 0, among[int64](w, 4096, 1<<20)
	w.original.Close()
	w.original = w.newMachine(w.config, w.inForce)
	for i := range w.large.pipelines {
		w.large.pipelines[i].id = command.NewSessionID(epoch, w.Uint64())
	}
	for i := range 12 {
		w.large.plans = append(w.large.plans, fmt.Append(nil, "plan", i))
	}
	return w
}

// flood runs many commands of one sort, with the world's usual ones between them.
func (w *world) flood() (log []logged) {
	next := among(w, w.moreHolds, w.moreHolds, w.moreHolds, w.fewerHolds, w.fewerHolds, w.manyKeys, w.manyIDs, w.manyPlans)()
	pipelined, usual := w.IntN(2) == 0, among(w, 10, 100, 1000)
	for range w.IntN(floodCommands) {
		if w.IntN(30) == 0 {
			w.now += w.unit() / 64
			w.batch.Stamp = w.stamp()
		}
		c := next()
		if c == nil || c.Validate() != nil {
			continue
		}
		if c.SetArrival(w.batch.Stamp); w.IntN(usual) == 0 {
			c = w.command()
		} else if w.IntN(usual) == 0 {
			c = w.commitOf(c)
		} else if pipelined {
			c = w.inPipeline(c)
		}
		if c != nil && (w.avoids == nil || !w.avoids(c)) {
			log = append(log, w.run(c))
		}
	}
	return log
}

// inPipeline numbers a command as an edge does, far ahead of what is acknowledged. Now and then it takes an earlier number.
func (w *world) inPipeline(c command.Command) command.Command {
	from := &w.large.pipelines[w.serial/200%len(w.large.pipelines)]
	w.serial++
	if w.IntN(2000) == 0 {
		*from = client{id: command.NewSessionID(w.now, w.Uint64())}
	}
	if from.number++; w.IntN(20) == 0 {
		from.acked = max(from.acked, from.number-min(1+w.Uint64N(300), from.number))
	}
	n := command.Numbering{Session: from.id, Number: from.number, Acked: from.acked}
	if w.IntN(40) == 0 {
		n.Number -= w.Uint64N(min(n.Number, 400))
		n.Acked = min(n.Acked, n.Number-1)
	}
	if !c.MayBeChained() {
		return command.AppendNumbered(nil, c, n.Session, n.Number, n.Acked)
	}
	var after command.Predecessors
	if distance := w.Uint64N(200); distance > 0 && distance < n.Number && w.IntN(20) == 0 {
		after = after.Append(distance)
	}
	return command.AppendChained(nil, c, n, after)
}

func (w *world) newName() []byte {
	w.serial++
	return fmt.Append(nil, "x/", w.serial, strings.Repeat("k", among(w, 0, 0, 0, 10, w.IntN(100))))
}

// lives gives a flood its lives: all alike, or spread over a short or a long time.
func (w *world) lives() func() int64 {
	leastMs, spreadMs := w.unitMs*among[int64](w, 1, 5, 40), among(w, 1, 5*w.unitMs, 100*w.unitMs)
	return func() int64 { return leastMs + w.Int64N(spreadMs) }
}

func (w *world) moreHolds() func() command.Command {
	keys, lifeMs, jointIn, fundings := w.someKeys(2), w.lives(), among(w, 1, 2, 1000), 0
	plan := among(w, nil, nil, w.plans[0])
	return func() command.Command {
		if fundings++; fundings <= len(keys) {
			return command.Op{Kind: command.KindSet, Key: keys[fundings-1], N: 1 << 20}.Append(nil)
		}
		key, name := among(w, keys...), w.newName()
		if w.IntN(jointIn) > 0 {
			w.large.taken = append(w.large.taken, command.Op{Kind: command.KindSettle, Key: key, Hold: name, N: w.Int64N(9)}.Append(nil))
			w.holds[2] = name
			return command.Op{Kind: command.KindReserve, Key: key, Hold: name, N: w.Int64N(9), TTLMs: lifeMs()}.Append(nil)
		}
		spend := func() command.Command {
			return command.Spend{N: w.Int64N(9), Sources: []command.Source{{Key: key, Plan: plan}}}.Append(nil)
		}
		w.large.taken = append(w.large.taken, jointOf(command.KindClose, string(name), lifeMs(), spend()))
		return jointOf(command.KindHold, string(name), lifeMs(), spend())
	}
}

// fewerHolds ends the latest, or any of them.
func (w *world) fewerHolds() func() command.Command {
	latest := among(w, 1, 300, floodCommands)
	return func() command.Command {
		taken := w.large.taken
		if len(taken) == 0 {
			return nil
		}
		last := len(taken) - 1
		i := last - w.IntN(min(latest, len(taken)))
		c := taken[i]
		taken[i], w.large.taken = taken[last], taken[:last]
		return c
	}
}

func (w *world) manyKeys() func() command.Command {
	kinds, lifeMs := among(w, []command.Kind{command.KindDel}, []command.Kind{command.KindSet, command.KindSet, command.KindSet, command.KindReserve}), w.lives()
	return func() command.Command {
		i := w.IntN(floodCommands)
		key := fmt.Appendf(nil, "%c:%s/%d", 'a'+i%3, strings.Repeat("k", i%5*7), i)
		op := command.Op{Kind: among(w, kinds...), Key: key, Hold: []byte("h"), N: w.Int64N(9), TTLMs: lifeMs()}
		if op.Kind == command.KindSet && w.IntN(2) == 0 {
			op.TTLMs = 0
		}
		return op.Append(nil)
	}
}

// manyIDs has replies of many sizes.
func (w *world) manyIDs() func() command.Command {
	lifeMs, mostParts := w.lives(), among(w, 1, 4, 20)
	return func() command.Command {
		parts := make([]command.Command, 1+w.IntN(mostParts))
		for i := range parts {
			parts[i] = command.Op{Kind: command.KindDebit, Key: w.key(), N: 1}.Append(nil)
		}
		return append(command.AppendOnce(nil, w.newName(), lifeMs()), groupOf(command.KindAll, parts...)...)
	}
}

func (w *world) manyPlans() func() command.Command {
	return func() command.Command {
		i := w.IntN(len(w.large.plans))
		name := w.large.plans[i]
		if w.IntN(50) == 0 {
			p := command.Plan{Allowance: w.Int64N(500), Overdraft: w.Int64N(9), Alerts: []byte{byte(1 + w.IntN(100))}}
			p.Unit, p.LengthMs = command.Fixed, 5*w.unitMs
			return command.SetPlan(name, &p).Append(nil)
		}
		other := among(w, w.large.plans...)
		return command.Spend{N: w.Int64N(9), Sources: []command.Source{
			{Key: fmt.Append(nil, "a:planned", i), Plan: fmt.Appendf(nil, "%s@%s", name, other)},
			{Key: fmt.Append(nil, "a:spare", i), Plan: other},
		}}.Append(nil)
	}
}
