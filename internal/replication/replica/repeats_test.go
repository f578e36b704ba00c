package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

const hourMs = 3_600_000

// ask returns the whole of a command's reply.
func (s *smallShares) ask(replica int, cmd command.Command) (reply string) {
	source := &propose.Source{Deliver: func(replies submit.Pack) {
		_, r, _, _ := replies.Next()
		reply = command.Reply(r).String()
	}}
	for s.nodes[replica].Submit(source, submit.Pack(nil).Append(0, cmd), submit.Terms{}); reply == ""; {
		s.step()
	}
	return reply
}

// readmit gives the idle replicas admissions that go by a changed configuration, as a restart would.
func (s *smallShares) readmit(change func(*quota.Config)) {
	for _, n := range s.nodes {
		config := n.shared.Bounds.Machine
		change(&config)
		m := quota.NewMachine(config)
		*n.path.Admission() = *m.NewAdmission(n.shared.Protocol.ID, len(s.nodes))
		m.Close()
	}
}

func (s *smallShares) setShare(bytes int64) {
	tenants, err := tenant.NewSet([]tenant.Tenant{{Name: "a", Prefixes: []string{"a:"}, ShareBytes: bytes}})
	s.check(err)
	for _, n := range s.nodes {
		n.executor.Do(func(m *quota.Machine) { m.SetTenants(tenants) }, nil)
		n.shared.Tenants = func() *tenant.Set { return tenants }
	}
}

// charge debits a budget, and counts in a window that ends at once.
func charge(id string) command.Command {
	cmd := command.AppendGroup(command.AppendOnce(nil, []byte(id), hourMs), command.KindAll, 2)
	cmd = command.Op{Kind: command.KindDebit, Key: []byte("a:budget"), N: 1}.Append(cmd)
	return command.Op{Kind: command.KindWindow, Key: []byte("a:window"), N: 1, Limit: 100, PeriodMs: 10}.Append(cmd)
}

func reserve(hold string) command.Command {
	return command.Op{Kind: command.KindReserve, Key: []byte("a:pool"), Hold: []byte(hold), N: 1, TTLMs: hourMs}.Append(nil)
}

func TestARepeatGetsItsFirstReplyWhereNothingNewIsTaken(t *testing.T) {
	t.Parallel()
	longtest.Mark(t)
	lower := map[string]func(*smallShares){
		"a share": func(s *smallShares) { s.setShare(1) },
		"a bound": func(s *smallShares) {
			s.readmit(func(*quota.Config) {})
			for _, n := range s.nodes {
				n.path.Admission().Confine(price.Footprint{MemoryBytes: 1 << 30, SnapshotBytes: 16 * kib})
			}
		},
		"the lives": func(s *smallShares) {
			s.readmit(func(c *quota.Config) { c.MaxIDLife, c.MaxHoldLife = time.Minute, time.Minute })
		},
	}
	forms := map[string]func(s *smallShares, name string) command.Command{
		"an id":  func(_ *smallShares, name string) command.Command { return charge(name) },
		"a hold": func(_ *smallShares, name string) command.Command { return reserve(name) },
		"a transaction": func(_ *smallShares, name string) command.Command {
			return append(append(command.AppendGroup(nil, command.KindMulti, 2), charge(name)...), reserve(name)...)
		},
		"a number": func(s *smallShares, name string) command.Command {
			return command.AppendNumbered(nil, charge(name), command.NewSessionID(s.nodes[0].Stamp(), uint64(s.now)), 1, 0)
		},
		"a script": func(_ *smallShares, name string) command.Command {
			source := "return redis.call('th.once', KEYS[3], 3600000, 'th.all', 'debit', KEYS[1], 1, 'window', KEYS[2], 1, 100, 10)"
			return new(script.Builder).Eval([]byte(source), [][]byte{[]byte("a:budget"), []byte("a:window"), []byte(name)}, nil, false)
		},
	}
	for what, lower := range lower {
		for form, try := range forms {
			t.Run(fmt.Sprint(what, "/", form), func(t *testing.T) {
				t.Parallel()
				s := newSmallShares(t)
				s.ask(0, set("a:budget", 100))
				s.ask(0, set("a:pool", 100))
				first := s.ask(0, try(s, "a:first"))
				s.ask(0, manyKeys("a:"+strings.Repeat("x", 400), 20))
				s.ask(0, manyKeys("b:"+strings.Repeat("x", 400), 20))
				s.wait(1100 * time.Millisecond) // for a barrier
				lower(s)
				s.wait(100 * time.Millisecond)
				if again := s.ask(1, try(s, "a:first")); again != first || !strings.Contains(first, "99") {
					t.Errorf("the first try got %s, and its repeat %s", first, again)
				}
				if other := s.ask(1, try(s, "a:other")); !strings.HasPrefix(other, "OOM") && !strings.Contains(other, "longer than") {
					t.Errorf("another gets %s", other)
				}
			})
		}
	}
}

// Each looks like a repeat when it is admitted.
func TestWhatIsEndedAndMadeAgainIsNoRepeat(t *testing.T) {
	t.Parallel()
	forget := command.Op{Kind: command.KindForget, Key: []byte("a:x")}
	settle := command.Op{Kind: command.KindSettle, Key: []byte("a:pool"), Hold: []byte("a:x")}
	for end, cmd := range map[*command.Op]command.Command{&forget: charge("a:x"), &settle: reserve("a:x")} {
		s := newSmallShares(t)
		s.ask(0, set("a:budget", 100))
		s.ask(0, set("a:pool", 100))
		s.ask(0, cmd)
		s.wait(100 * time.Millisecond)
		s.readmit(func(c *quota.Config) { c.MaxIDLife, c.MaxHoldLife = time.Minute, time.Minute })
		if got := s.ask(0, append(end.Append(command.AppendGroup(nil, command.KindMulti, 2)), cmd...)); !strings.Contains(got, "longer than") {
			t.Errorf("after %v it gets %s", end.Kind, got)
		}
	}
}
