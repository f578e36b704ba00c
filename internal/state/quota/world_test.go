package quota

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// world makes random histories in which things collide: a few keys, names and
// sessions, deadlines a few milliseconds away, and stamps that wander around them.
type world struct {
	*rand.Rand
	nowMs int64
	keys  int
	// pools makes most commands work on holds, which need several to get interesting.
	pools    bool
	joints   bool // likewise, for joint holds
	spends   bool // and for plans
	clients  [2]client
	numbered []command.Command // sent before, and so liable to come again
}

type client struct {
	id            command.SessionID
	number, acked uint64
}

var worldConfig = capacity.Config{Chunks: 2, FeedBytes: 1024, SessionHorizon: 40 * time.Millisecond}

// event is a command, or a barrier if it has none.
type event struct {
	command command.Command
	stamp   command.Time
}

func (e event) applyTo(m *Machine) command.Reply {
	if e.command == nil {
		m.Barrier(e.stamp)
		return nil
	}
	return apply(m, e.command, e.stamp)
}

const firstSeedWithPlans = 1 << 32

// worldSeeds yields so many seeds, and a third as many of worlds that have plans.
func worldSeeds(count int) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for seed := range uint64(count) {
			if !yield(seed) || seed%3 == 0 && !yield(firstSeedWithPlans+seed) {
				return
			}
		}
	}
}

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0))}
	w.keys, w.pools, w.joints = 1+w.IntN(4), w.IntN(3) == 0, w.IntN(5) == 0
	w.spends = seed >= firstSeedWithPlans
	for i := range w.clients {
		w.clients[i].id = command.NewSessionID(epoch, w.Uint64())
	}
	return w
}

func pick[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *world) stamp() command.Time {
	return at(w.nowMs+w.Int64N(9)-4) + pick(w, 0, 0, 1, -1, command.Millisecond/2)
}

func (w *world) event() event {
	w.nowMs += pick[int64](w, 0, 0, 0, 1, 1, 2)
	if w.IntN(200) == 0 {
		w.nowMs += 50 // long enough to end sessions
	}
	if w.IntN(8) == 0 {
		return event{stamp: w.stamp() - pick(w, 0, 5*command.Millisecond)}
	}
	return event{w.command(), w.stamp()}
}

func (w *world) command() command.Command {
	if len(w.numbered) > 0 && w.IntN(8) == 0 {
		return w.perhapsStrict(w.numbered[len(w.numbered)-1-w.IntN(min(len(w.numbered), 6))])
	}
	c := w.valid(w.unnumbered)
	if w.IntN(2) == 0 {
		c = w.number(c)
	}
	return w.perhapsStrict(c)
}

func (w *world) perhapsStrict(c command.Command) command.Command {
	if w.IntN(12) == 0 {
		return c.Strict()
	}
	return c
}

// number skips and reuses numbers too, as a client that is slow or faulty would.
func (w *world) number(c command.Command) command.Command {
	from := &w.clients[w.IntN(len(w.clients))]
	if w.IntN(30) == 0 {
		*from = client{id: command.NewSessionID(at(w.nowMs+pick[int64](w, 0, 0, 0, -39, 39)), w.Uint64())}
	}
	from.number += pick[uint64](w, 1, 1, 1, 2, 11)
	number := from.number - min(pick[uint64](w, 0, 0, 0, 1, 3), from.number-1)
	from.acked = max(from.acked, number-min(1+w.Uint64N(20), number))
	c = command.AppendNumbered(nil, c, from.id, number, min(from.acked, number-1))
	w.numbered = append(w.numbered, c)
	return c
}

func (w *world) valid(build func() command.Command) command.Command {
	for {
		if c := build(); c.Validate() == nil {
			return c
		}
	}
}

func (w *world) unnumbered() command.Command {
	if w.spends && w.IntN(3) > 0 {
		return w.underPlans()
	}
	if w.joints && w.IntN(3) > 0 {
		return w.joint()
	}
	if w.pools && w.IntN(10) > 0 {
		return w.op(pick(w, command.KindReserve, command.KindReserve, command.KindReserve, command.KindSettle, command.KindAdd, command.KindGet, command.KindWatch))
	}
	switch w.IntN(21) {
	case 20:
		return w.op(command.KindSlide)
	case 17, 18, 19:
		return w.joint()
	case 16:
		return w.op(command.KindWatch)
	case 0:
		return w.group(command.KindAll, func() command.Command {
			return w.op(pick(w, command.KindDebit, command.KindTake, command.KindWindow, command.KindSlide, command.KindReserve))
		})
	case 1:
		kinds := pick(w, [2]command.Kind{command.KindMGet, command.KindGet}, [2]command.Kind{command.KindMExists, command.KindExists}, [2]command.Kind{command.KindMDel, command.KindDel}, [2]command.Kind{command.KindMSet, command.KindSet})
		return w.group(kinds[0], func() command.Command { return w.op(kinds[1]) })
	case 2:
		return w.group(command.KindMulti, w.unnumbered)
	case 3:
		return onceOf(pick(w, "a", "b"), w.ttlMs(), w.unnumbered())
	case 4, 5, 6, 7:
		return w.op(command.KindAdd)
	case 8, 9, 10:
		return w.op(pick(w, command.KindReserve, command.KindReserve, command.KindSettle, command.KindGet, command.KindSet))
	}
	return w.op(command.KindAdd + command.Kind(w.IntN(int(command.KindDeclare-command.KindAdd))))
}

func (w *world) group(kind command.Kind, part func() command.Command) command.Command {
	parts := make([]command.Command, 1+w.IntN(3))
	for i := range parts {
		parts[i] = part()
	}
	return groupOf(kind, parts...)
}

func (w *world) ttlMs() int64 { return pick[int64](w, 1, 2, 3, 5, 8, 13, 100) }

func (w *world) op(kind command.Kind) command.Command {
	op := command.Op{
		Kind: kind, Key: []byte{'a' + byte(w.IntN(w.keys))}, Hold: []byte{'h' + byte(w.IntN(4))},
		N: w.Int64N(5), Limit: w.Int64N(7), PeriodMs: w.ttlMs(), Burst: w.Int64N(4), TTLMs: w.ttlMs(),
	}
	switch {
	case kind == command.KindWatch:
		op.N = min(op.N, 1)
	case w.IntN(25) == 0:
		op.N = pick[int64](w, math.MaxInt64, math.MinInt64)
	case kind == command.KindAdd || kind == command.KindIncrBy || kind == command.KindThrottle:
		op.N -= w.Int64N(3)
	case kind == command.KindSet:
		op.N, op.TTLMs = 4*op.N, pick(w, 0, op.TTLMs)
	}
	if w.IntN(3) == 0 {
		op.Flags = command.Flags(w.Uint32()&w.Uint32()) & kind.Flags()
	}
	if op.Flags.Any(command.FlagAt) {
		op.TTLMs += int64(at(w.nowMs-3) / command.Millisecond)
	}
	return op.Append(nil)
}

// joint mostly gives a key the same kind, so that later commands fit the hold. Its names are those of holds and ids too.
func (w *world) joint() command.Command {
	switch w.IntN(24) {
	case 0:
		return command.Release([]byte(pick(w, "x", "y")), []byte("a"))
	case 1:
		return groupOf(command.KindMulti, w.joint(), parse("del a"), parse("set a 9"), w.joint())
	}
	kinds := []command.Kind{command.KindDebit, command.KindTake, command.KindWindow, command.KindDebit}
	if w.nowMs/64%2 == 1 {
		kinds[1] = command.KindSlide
	}
	checks := make([]command.Command, w.keys)
	for i := range checks {
		op, _ := w.op(kinds[(i+w.IntN(16)/15)%len(kinds)]).Op()
		op.Key, op.Flags = []byte{'a' + byte(i)}, 0
		checks[i] = op.Append(nil)
	}
	w.Shuffle(len(checks), func(i, j int) { checks[i], checks[j] = checks[j], checks[i] })
	c := jointOf(pick(w, command.KindHold, command.KindHold, command.KindClose), pick(w, "a", "h", "i", "x", "x", "y"), 8+w.ttlMs(), checks...)
	c.SetArrival(w.stamp() - 8*command.Millisecond)
	return c
}
