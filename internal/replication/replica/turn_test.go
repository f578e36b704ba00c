package replica

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/system"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// lockstep is a cluster on one goroutine, whose frames and background work take one step each.
type lockstep struct {
	testing.TB
	nodes   []*Node
	decoder *paxos.Decoder
	now     time.Duration
	// due happens in the next step.
	due []func()
	// While holdsMachine is set, the executor's jobs are held.
	holdsMachine bool
	held         []func()
	// What those who are cutOff send and are sent is delayed, until they reconnect.
	cutOff  []int
	delayed []func()
	// What the last replica is sent takes so much longer.
	lag     time.Duration
	lagging []lateFrame
}

type lateFrame struct {
	at      time.Duration
	receive func()
}

type lockstepEnv struct {
	*lockstep
	id int
}

func (e lockstepEnv) Now() time.Duration { return e.now }

func (e lockstepEnv) Wall() command.Time { return command.Time(1_800_000_000*time.Second + e.now) }

func (e lockstepEnv) BulkBytes(int) int { return 0 }

func (e lockstepEnv) AtLowPriority(work func() error) error { return work() }

func (lockstepEnv) Connect(shared.Ties) {}

func (lockstepEnv) Linked(int) bool { return true }

func (lockstepEnv) GiveWay() {}

func (lockstepEnv) Worked(shared.Worker) time.Duration { return 0 }

func (lockstepEnv) Each(n int, work func(int) error) (err error) {
	for i := 0; i < n && err == nil; i++ {
		err = work(i)
	}
	return err
}

func (e lockstepEnv) Go(worker shared.Worker, work, done func()) {
	if worker == shared.MachineWorker && e.holdsMachine {
		e.held = append(e.held, work, done)
	} else {
		e.due = append(e.due, work, done)
	}
}

func (e lockstepEnv) Send(to int, data []byte, _ bool) {
	frame, err := frames.Parse(bytes.Clone(data), e.decoder, format.Supported)
	e.check(err)
	receive := func() { e.nodes[to].Receive(e.id, frame) }
	if slices.Contains(e.cutOff, e.id) || slices.Contains(e.cutOff, to) {
		e.delayed = append(e.delayed, receive)
	} else if e.lag > 0 && to == len(e.nodes)-1 {
		e.lagging = append(e.lagging, lateFrame{e.now + e.lag, receive})
	} else {
		e.due = append(e.due, receive)
	}
}

func (c *lockstep) reconnect() { c.cutOff, c.delayed, c.due = nil, nil, append(c.delayed, c.due...) }

func newLockstep(t testing.TB, replicas int, tenants *tenant.Set) *lockstep {
	return newLockstepIn(t, format.Supported.Newest, replicas, tenants)
}

func newLockstepIn(t testing.TB, founding format.Number, replicas int, tenants *tenant.Set) *lockstep {
	return newLockstepWith(t, replicas, func(s *shared.Settings) {
		s.Protocol.FoundingFormat, s.Tenants = founding, func() *tenant.Set { return tenants }
	})
}

func newLockstepWith(t testing.TB, replicas int, change func(*shared.Settings)) *lockstep {
	c := &lockstep{TB: t, decoder: propose.NewDecoder(keyed.Key{})}
	for id := range replicas {
		plan, err := bounds.Plan(256*mib, 1024*mib, replicas)
		c.check(err)
		s := system.Settings(id, make([]string, replicas), plan, slog.New(slog.DiscardHandler))
		s.Folder, s.Protocol.HashKey, s.Protocol.Secret, s.Protocol.Rand = disktest.NewMemory(), keyed.Key{}, keyed.Key{}, rand.New(rand.NewPCG(uint64(id), 0))
		s.BatchPace = 0 // its steps are the pace
		change(&s)
		c.check(datadir.Found(s.Folder, id, replicas, format.Supported.Oldest, uint64(id), s.Bounds.LogFileBytes))
		n, err := Open(s, lockstepEnv{c, id})
		c.check(err)
		c.nodes = append(c.nodes, n)
	}
	for _, n := range c.nodes {
		for !n.Ready() {
			c.step()
		}
	}
	return c
}

func (c *lockstep) step() {
	c.now += 100 * time.Microsecond
	due := c.due
	if c.due = nil; !c.holdsMachine {
		due, c.held = append(c.held, due...), nil
	}
	for ; len(c.lagging) > 0 && c.lagging[0].at <= c.now; c.lagging = c.lagging[1:] {
		due = append(due, c.lagging[0].receive)
	}
	for _, happen := range due {
		happen()
	}
	for _, n := range c.nodes {
		n.Turn()
		c.check(n.Err())
	}
}

func (c *lockstep) check(err error) {
	if err != nil {
		c.Fatal(err)
	}
}

// BenchmarkBatch is all that five replicas do for one batch, from Submit to the last reply.
func BenchmarkBatch(b *testing.B) {
	for _, size := range []int{1, 32} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c := newLockstep(b, 5, nil)
			var batch submit.Pack
			for i := range size {
				batch = batch.Append(uint64(i), command.Op{Kind: command.KindIncrBy, Key: fmt.Append(nil, "key", i), N: 1}.Append(nil))
			}
			var unanswered int
			source := &propose.Source{Deliver: func(replies submit.Pack) {
				for _, reply, rest, ok := replies.Next(); ok; _, reply, rest, ok = rest.Next() {
					unanswered--
					if command.Reply(reply).Code() != 0 {
						b.Fatalf("the reply is %q", reply)
					}
				}
			}}
			b.ReportAllocs()
			for b.Loop() {
				c.nodes[1].Submit(source, batch, submit.Terms{})
				for unanswered = size; unanswered > 0; {
					c.step()
				}
			}
		})
	}
}

const (
	kib = 1 << 10
	mib = 1 << 20
)
