package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/accounts"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

const cacheLineBytes = 64

// laneGroup commands have their records fetched together. That is fewer than in the Applier, since a lane's working space has left the cache at each run.
const laneGroup = 8

// lane runs commands on the accounts of one of the store's lanes, on whichever thread the crew chooses.
type lane struct {
	tasks []task
	// results are those of the first so many tasks, with their replies end to end.
	results []result
	replies []byte
	damage  error
	_       [cacheLineBytes]byte

	// Only whoever runs it uses these.
	store   *store.Store
	txn     *txn.Txn
	keeper  *accounts.Keeper
	sweeper store.LaneSweeper
	finder  *room.Finder
	parts   [laneGroup]command.Part
	burst   prefetch.Burst
	_       [cacheLineBytes]byte
}

type task struct {
	logged   command.Command
	timing   *txn.Timing
	bodyAt   int32 // behind its conditions and its numbering
	numbered bool
}

func (k *task) body() command.Command { return k.logged[k.bodyAt:] }

type result struct {
	end     uint32 // of its reply
	outcome account.Outcome
}

func newLane(s *store.Store, sweeper store.LaneSweeper) *lane {
	return &lane{store: s, txn: txn.New(s), keeper: accounts.NewKeeper(s), finder: room.NewFinder(s, nil), sweeper: sweeper}
}

func (l *lane) runGuarded() { l.damage = catch(l.run) }

func (l *lane) run() {
	const manyTasks = 16
	prefetch.Slice(l.tasks)
	if len(l.tasks) >= manyTasks {
		l.store.Accounts.ExpectMany()
	}
	l.expectBodies(l.tasks)
	l.sweeper.SetApart()
	l.store.Accounts.Tiers.Recheck()
	l.txn.Out = l.replies
	for rest, goesOn := l.tasks, true; len(rest) > 0 && goesOn; {
		group := rest[:min(len(rest), laneGroup)]
		rest = rest[len(group):]
		l.expectBodies(rest)
		goesOn = l.runGroup(group)
	}
	l.replies = l.txn.Out
	l.sweeper.KeepPace()
	l.store.Changes.Seal()
}

// expectBodies asks for those of the first group. Another core read them last.
func (l *lane) expectBodies(tasks []task) {
	for i := range min(len(tasks), laneGroup) {
		l.burst.AddBytes(tasks[i].body())
	}
	l.burst.Fetch()
}

// runGroup stops at a command whose conditions fail, and behind one whose reply is no outcome. A later one may be chained to it.
func (l *lane) runGroup(group []task) (goesOn bool) {
	l.keeper.Reset()
	for i := range group {
		p := &l.parts[i]
		p.Bytes = group[i].body()
		r := command.NewReader(p.Bytes)
		r.Op(&p.Op)
		l.keeper.Expect(&p.Op)
	}
	l.keeper.Fetch()
	t := l.txn
	for i := range group {
		start := len(t.Out)
		t.SetTime(group[i].timing, group[i].numbered)
		if c := group[i].logged; c.Kind() == command.KindConditional && !meetsConditions(c, l.parts[i:i+1], l.store, t, l.finder) {
			return false
		}
		outcome := runOnAccount(l.store, l.keeper, t, &l.parts[i].Op, l.parts[i].Bytes)
		l.results = append(l.results, result{uint32(len(t.Out)), outcome})
		if !entry.HasRun(t.Out[start:]) {
			return false
		}
	}
	return true
}

// expectResults follows its run, and passes on its failure.
func (l *lane) expectResults() {
	if l.damage != nil {
		panic(l.damage)
	}
	prefetch.Slice(l.results)
	prefetch.Slice(l.replies)
}

func (l *lane) resultOf(task int32) (command.Reply, account.Outcome) {
	var start uint32
	if task > 0 {
		start = l.results[task-1].end
	}
	r := l.results[task]
	return l.replies[start:r.end:r.end], r.outcome
}

// end lets go of the commands in hand.
func (l *lane) end() {
	const keptBytes = 64 << 10
	if cap(l.replies) > keptBytes {
		l.replies, l.txn.Out = nil, nil
	}
	clear(l.tasks)
	l.tasks, l.results, l.replies = l.tasks[:0], l.results[:0], l.replies[:0]
}
