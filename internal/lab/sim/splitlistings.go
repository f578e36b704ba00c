package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// listers write keys of their own, and scan, count and flush them, each page through any edge. A listing must have every key
// that lasted all through it, and none that was gone before. The router's view chooses each page's group, as in a real edge.
type listers struct {
	*admins
	keys []*listedKey
	// busy counts the listings that are under way.
	busy int
}

// listedKey is written once. Its times are those at which that was acknowledged, a deletion was first sent, and a flush had ended.
type listedKey struct {
	name                    string
	setAt, doomedAt, goneAt time.Duration
}

func (l *listers) write() {
	for range 4 {
		k := &listedKey{fmt.Sprint(l.someKey(), "listed", len(l.keys)), math.MaxInt64, math.MaxInt64, math.MaxInt64}
		l.keys = append(l.keys, k)
		l.ask(typed("SET %s 1", k.name).command, func(command.Reply) { k.setAt = l.now })
	}
}

func (l *listers) begin() {
	const mostAtOnce = 2
	if l.busy < mostAtOnce {
		l.busy++
		pick(l.rand, l.count, l.count, l.scan, l.scan, l.flush)()
	}
}

func (l *listers) lasted(k *listedKey, since time.Duration) bool {
	return k.setAt < since && k.doomedAt > l.now
}

func (l *listers) scan() { l.list(0, func([]*listedKey) {}) }

func (l *listers) flush() {
	began := l.now
	l.list(command.FreshScan, func(found []*listedKey) {
		due := len(found)
		for _, k := range found {
			k.doomedAt = min(k.doomedAt, l.now)
			l.ask(typed("DEL %s", k.name).command, func(command.Reply) {
				if due--; due == 0 {
					l.flushed(began)
				}
			})
		}
	})
}

func (l *listers) flushed(began time.Duration) {
	if len(l.groups) > 1 {
		l.reach("flushed several groups")
	}
	for _, k := range l.keys {
		if k.setAt < began {
			k.goneAt = min(k.goneAt, l.now)
		}
	}
}

func (l *listers) list(first uint64, then func(found []*listedKey)) {
	began, shown := l.now, map[string]bool{}
	var turn func(cursor uint64)
	turn = func(cursor uint64) {
		l.page(cursor, func(next uint64, names [][]byte) {
			for _, name := range names {
				shown[string(name)] = true
			}
			if next != 0 {
				l.after(l.upTo(40*ms), func() { turn(next) })
				return
			}
			l.busy--
			then(l.judgeListing(began, shown))
		})
	}
	turn(first)
}

func (l *listers) judgeListing(began time.Duration, shown map[string]bool) (found []*listedKey) {
	for _, k := range l.keys {
		switch {
		case !shown[k.name] && l.lasted(k, began):
			l.failf("a listing from %v lacks %s, which was set at %v", began, k.name, k.setAt)
		case shown[k.name] && k.goneAt < began:
			l.failf("a listing from %v has %s, which was flushed at %v", began, k.name, k.goneAt)
		case shown[k.name]:
			found = append(found, k)
		}
	}
	return found
}

func (l *listers) page(cursor uint64, then func(next uint64, names [][]byte)) {
	l.overGroups(func(e *storeEdge, order []int, answered func(func())) {
		at := e.router.View().PageAt(cursor, len(order))
		if at.Number >= len(order) {
			return
		}
		e.ways[order[at.Number]].browse(at.Cursor, func(m *quota.Machine) func() {
			next, names := m.Browser.Scan(at.Cursor, 16)
			l.tracef("group %d of %v goes from the cursor %x to %x, with %s", at.Number, order, cursor, at.Next(next), names)
			return func() {
				e.browseEach(order[:at.ToConfirm(at.Next(next))], func(*quota.Machine) {}, func() { answered(func() { then(at.Next(next), names) }) })
			}
		})
	})
}

// browseEach reads some groups' machines after a fence, and calls then once all have answered.
func (s *storeEdge) browseEach(groups []int, read func(*quota.Machine), then func()) {
	due := len(groups)
	if due == 0 {
		then()
	}
	for _, group := range groups {
		s.ways[group].browse(0, func(m *quota.Machine) func() {
			read(m)
			return func() {
				if due--; due == 0 {
					then()
				}
			}
		})
	}
}

func (l *listers) count() {
	began := l.now
	l.overGroups(func(e *storeEdge, order []int, answered func(func())) {
		if order == nil {
			return
		}
		total := 0
		e.browseEach(order, func(m *quota.Machine) {
			for cursor, more := uint64(0), true; more; more = cursor != 0 {
				var keys int64
				cursor, keys = m.Browser.CountKeys(cursor, 16)
				total += int(keys)
			}
		}, func() { answered(func() { l.judgeCount(began, total) }) })
	})
}

func (l *listers) judgeCount(began time.Duration, count int) {
	least, most := 0, l.mostKeysSince(began)+len(plainKeys)+len(richKeys)+1 // the gateways have keys too
	for _, k := range l.keys {
		if l.lasted(k, began) {
			least++
		}
	}
	if l.busy--; count < least || count > most {
		l.failf("a count from %v is %d, and must be from %d to %d", began, count, least, most)
	}
}

func (l *listers) mostKeysSince(began time.Duration) (most int) {
	for _, k := range l.keys {
		if k.goneAt >= began {
			most++
		}
	}
	return most
}

// overGroups asks through one edge after another, and takes the first answer that comes while its edge's groups stay the same.
func (l *listers) overGroups(ask func(e *storeEdge, order []int, answered func(take func()))) {
	var taken bool
	var try func()
	try = func() {
		if taken || l.over {
			return
		}
		l.after(browsePatience, try)
		e := pick(l.rand, l.ways...)
		order := e.router.View().Order()
		ask(e, order, func(take func()) {
			l.after(50*us, func() { // by which time the view has the news that came ahead of the answer
				if !taken && slices.Equal(order, e.router.View().Order()) {
					taken = true
					take()
				}
			})
		})
	}
	try()
}

const browsePatience = 300 * ms

// browse has a replica that is far enough on for a cursor read its machine. What read returns runs when the answer arrives.
func (e *edge) browse(cursor uint64, read func(*quota.Machine) (arrive func())) {
	w, index := e.w, e.w.rand.IntN(len(e.links))
	for turn, stats := 0, e.cluster.Stats(w.now).Links; stats[index].Health > session.Silent; index = (index + 1) % len(e.links) {
		if turn++; turn == len(e.links) {
			return
		}
	}
	l, until := e.links[index], w.now+browsePatience
	var fence replica.ListingFence
	var advance func()
	advance = func() {
		e.serve(l, func() {
			if (cursor == 0 || cursor == command.FreshScan) && !fence.Advance(l.process.node) {
				if w.now < until {
					w.after(timeouts.LookEvery, advance)
				}
				return
			}
			var arrive func()
			l.process.node.Browse(func(m *quota.Machine) {
				if m.Browser.Reached(cursor) {
					arrive = read(m)
				}
			}, func(sound bool) {
				if sound && arrive != nil {
					e.travel(l, arrive)
				}
			})
		})
	}
	w.after(max(0, e.heldUntil-w.now)+w.delay, advance)
}
