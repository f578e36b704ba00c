package claim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

const testShare = 64 << 10

// state is what a base has made of one tenant.
type state struct {
	tenants *tenant.Set
	used    int64
	board   Board
	clock   command.Time
	// settled is how far each lane is in it.
	settled [MaxProposers]uint64
}

func (s *state) Tenants() *tenant.Set { return s.tenants }
func (s *state) UsedBytes(int) int64  { return s.used }

// batch is one command, or one List.
type batch struct {
	bytes      int64
	conditions Conditions
	list       *List
	landed     bool
}

type proposer struct {
	book *Book
	sees state
	// lane has the batches beyond those that are wholly settled.
	lane  []*batch
	waits []*Wait
}

// cluster has proposers that lag at will, and commands that land in any order.
type cluster struct {
	*rand.Rand
	state
	now       command.Time
	proposers []*proposer
	most      int64
}

func newCluster(t *testing.T, seed uint64, proposers int) *cluster {
	tenants, err := tenant.NewSet([]tenant.Tenant{{Name: "a", Prefixes: []string{"a"}, ShareBytes: testShare}})
	if err != nil {
		t.Fatal(err)
	}
	c := &cluster{Rand: rand.New(rand.NewPCG(seed, 0)), state: state{tenants: tenants}, now: command.Second}
	for id := range proposers {
		c.proposers = append(c.proposers, &proposer{book: NewBook(id, proposers), sees: c.state})
	}
	return c
}

func (c *cluster) book(id int) *Book {
	p := c.proposers[id]
	p.book.See(&p.sees, &p.sees.board, p.sees.clock, c.now)
	return p.book
}

func (c *cluster) propose(id int, b *batch) {
	p := c.proposers[id]
	p.lane = append(p.lane, b)
	p.book.Proposed(c.settled[id] + uint64(len(p.lane)))
}

func (c *cluster) offer(id int, bytes int64, w *Wait) (admitted bool) {
	book, d, b := c.book(id), Demand{Bytes: bytes, LimitBytes: testShare}, &batch{bytes: bytes}
	defer w.Withdraw()
	if c.proposers[id].sees.used+bytes > testShare || !book.FitsEasily(d) && !book.Fits(d, w) {
		return false
	}
	book.Charge(d, w, &b.conditions)
	c.propose(id, b)
	return true
}

func (c *cluster) wait(id int, bytes int64) {
	if w := c.book(id).Wait([]Demand{{Bytes: bytes, LimitBytes: testShare}}); w != nil {
		c.proposers[id].waits = append(c.proposers[id].waits, w)
	}
}

// tend gives a proposer its turn.
func (c *cluster) tend(id int) {
	p, book := c.proposers[id], c.book(id)
	p.waits = slices.DeleteFunc(p.waits, func(w *Wait) bool {
		over := book.IsOver(w)
		if over {
			c.offer(id, w.needs[0].bytes, w)
		}
		return over
	})
	if book.MayPlan(&p.sees.board) {
		if list := book.Plan(0); list != nil {
			c.propose(id, &batch{list: list})
		}
	}
}

func (c *cluster) land(id, index int) {
	p := c.proposers[id]
	switch b := p.lane[index]; {
	case b.landed:
	case b.list != nil:
		c.board[id] = b.list
	case b.conditions.Before == 0 || c.clock < b.conditions.Before:
		c.used += b.bytes
		c.most = max(c.most, c.used)
	}
	for p.lane[index].landed = true; len(p.lane) > 0 && p.lane[0].landed; p.lane = p.lane[1:] {
		c.settled[id]++
	}
}

func (c *cluster) learn(id int) {
	c.proposers[id].sees = c.state
	c.proposers[id].book.Settled(c.settled[id])
}

// learnFast shows a proposer a List that is not settled. It must have the one before.
func (c *cluster) learnFast(id, from int) {
	sees := &c.proposers[id].sees
	for _, b := range c.proposers[from].lane {
		if b.list != nil && !b.landed && id != from && sees.board[from] == c.board[from] {
			sees.board[from] = b.list
		}
	}
}

// restart closes a lane. Its Join is a barrier, which all pass before they learn anything of the next lane.
func (c *cluster) restart(id int) {
	c.proposers[id], c.settled[id] = &proposer{book: NewBook(id, len(c.proposers))}, 0
	for each := range c.proposers {
		c.learn(each)
	}
}

// calm lets all of them work for some rounds.
func (c *cluster) calm(rounds int) {
	for range rounds {
		c.now += command.Millisecond
		for id, p := range c.proposers {
			for c.tend(id); len(p.lane) > 0; {
				c.land(id, 0)
			}
		}
		for id := range c.proposers {
			c.learn(id)
		}
	}
}

func (c *cluster) step() {
	id := c.IntN(len(c.proposers))
	p, bytes := c.proposers[id], 1+c.Int64N(testShare>>c.IntN(10))
	c.now += command.Millisecond
	switch roll := c.IntN(1000); {
	case roll < 200:
		if !c.offer(id, bytes, nil) && len(p.waits) < 2 {
			c.wait(id, bytes)
		}
	case roll < 450:
		c.tend(id)
	case roll < 650 && len(p.lane) > 0:
		c.land(id, c.IntN(len(p.lane)))
	case roll < 650:
	case roll < 800:
		c.learn(id)
	case roll < 950:
		c.learnFast(id, c.IntN(len(c.proposers)))
	case roll < 980:
		c.used -= c.Int64N(c.used>>c.IntN(6)+1) * int64(roll%2)
	case roll < 998:
		c.now += command.Time(c.IntN(7)) * command.Second
		c.clock = c.now
	default:
		c.restart(id)
	}
}

func TestNoScheduleTakesATenantBeyondItsCeiling(t *testing.T) {
	filled := 0
	const seeds = 600
	for seed := range uint64(seeds) {
		c := newCluster(t, seed, []int{2, 2, 3, 5}[seed%4])
		for range 5000 {
			c.step()
		}
		// All demands here have the share as their limit, so only the standing parts may lie beyond.
		if most := testShare + Ceiling(testShare) - HighestLimit(testShare); c.most > most {
			t.Fatalf("seed %d: the tenant had %d bytes, and may have %d", seed, c.most, most)
		}
		if c.most > testShare*9/10 {
			filled++
		}
	}
	if filled < seeds/2 {
		t.Errorf("only %d seeds came near the share", filled)
	}
}

// newRivals has two proposers with claims for most of the share. The first has proposed
// a command on its claim. The second could use its own, but for that one.
func newRivals(t *testing.T) *cluster {
	c := newCluster(t, 1, 2)
	c.wait(0, testShare*3/4)
	c.calm(1)
	if c.tend(0); len(c.proposers[0].lane) != 1 || c.proposers[0].lane[0].bytes == 0 {
		t.Fatal("the command has not been proposed")
	}
	w := c.book(1).Wait([]Demand{{Bytes: testShare * 3 / 4, LimitBytes: 2 * testShare}})
	c.tend(1)
	c.land(1, 0)
	c.learn(1)
	w.Withdraw()
	return c
}

// outrunTheSecond settles the first proposer's command, and shows the second only the List that follows. That one then takes all that it can.
func (c *cluster) outrunTheSecond(t *testing.T) {
	c.land(0, 0)
	c.learn(0)
	c.now += command.Millisecond
	if c.tend(0); len(c.proposers[0].lane) != 1 {
		t.Fatal("the first proposer gives nothing back")
	}
	for c.learnFast(1, 0); c.offer(1, 100, nil); {
		c.land(1, 0)
	}
	if c.most > Ceiling(testShare) {
		t.Errorf("the tenant has %d bytes", c.most)
	}
}

func TestAClaimIsNotLoweredBeforeTheOthersMustHaveSeenItsCommands(t *testing.T) {
	newRivals(t).outrunTheSecond(t)
}

// A List can enter the base ahead of an earlier command of its lane.
func TestAClaimCoversACommandUntilThatIsSettled(t *testing.T) {
	c := newRivals(t)
	c.now += renewalSpan
	c.tend(0)
	c.land(0, 1)
	c.learn(1)
	c.book(1).lists.settledEnds += renewalSpan // as if it had renewed its own
	c.outrunTheSecond(t)
}

func TestOfClaimsThatDoNotFitTogetherTheOldestIsMet(t *testing.T) {
	c := newCluster(t, 1, 5)
	for id := range slices.Backward(c.proposers) {
		c.now++
		c.wait(id, testShare/2+int64(id)*1000)
	}
	if c.calm(10); c.used != testShare/2+4000 {
		t.Errorf("the tenant has %d bytes", c.used)
	}
	for id, p := range c.proposers {
		if len(p.waits) > 0 {
			t.Errorf("a command still waits at %d", id)
		}
	}
}

func TestClaimsMadeAheadGiveWayToACommandThatWaits(t *testing.T) {
	c := newCluster(t, 1, 5)
	for id := range c.proposers {
		c.wait(id, 2000)
	}
	c.calm(10)
	if ahead := c.book(0).byIndex[0].peersBytes; c.used != 10_000 || ahead < testShare/8 {
		t.Fatalf("the tenant has %d bytes, and the others have claimed %d", c.used, ahead)
	}
	c.wait(0, testShare-c.used)
	if c.calm(10); c.used != testShare {
		t.Errorf("the tenant has %d bytes", c.used)
	}
}

func TestAWithdrawnWaitLeavesNothing(t *testing.T) {
	for _, rounds := range []int{0, 1} { // before its claim is settled, and after
		c := newCluster(t, 1, 3)
		w := c.book(0).Wait([]Demand{{Bytes: testShare / 2, LimitBytes: testShare}})
		if c.calm(rounds); c.book(0).IsOver(w) != (rounds > 0) {
			t.Fatalf("after %d rounds the wait is in state %d", rounds, w.needs[0].state)
		}
		w.Withdraw()
		w.Withdraw()
		c.calm(3000)
		if book, a := c.book(0), c.book(0).byIndex[0]; a.unsettled != 0 || a.neededBytes != 0 || len(book.busy) != 0 || c.book(1).byIndex[0].peersBytes != 0 {
			t.Errorf("after %d rounds, %+v is left", rounds, a)
		}
	}
}

func FuzzCommands(f *testing.F) {
	var conditions Conditions
	conditions.Rely(2, 300)
	f.Add([]byte(conditions.Wrap(nil, command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(nil))))
	f.Add([]byte((&List{Proposer: 3, Ends: 9, Claims: []byte("tenantID\x05\x00")}).Command()))
	f.Add([]byte{byte(command.KindConditional), 1, 200})
	f.Fuzz(func(t *testing.T, data []byte) {
		if list, err := ReadList(data); err == nil && !bytes.Equal(list.Command(), data) {
			t.Errorf("%x is read as %+v", data, list)
		}
		conditions, cmd := Unwrap(data)
		for range conditions.Paid() {
		}
		if !bytes.HasSuffix(data, cmd) {
			t.Errorf("%x is said to wrap %x", data, cmd)
		}
	})
}
