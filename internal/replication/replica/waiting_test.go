package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// smallShares is five replicas with the tenants a and b, each of which has room for about 950 keys.
type smallShares struct {
	*lockstep
	// replies are in the order in which they came, each after its command's name.
	replies    []string
	unanswered int
}

func newSmallShares(t *testing.T) *smallShares { return newSmallSharesIn(t, format.Supported.Newest) }

func inEachFormat(t *testing.T, test func(*testing.T, *smallShares)) {
	for f := format.Supported.Served; f <= format.Supported.Newest; f++ {
		t.Run(fmt.Sprint("format ", f), func(t *testing.T) { test(t, newSmallSharesIn(t, f)) })
	}
}

func newSmallSharesIn(t *testing.T, f format.Number) *smallShares {
	tenants, err := tenant.NewSet([]tenant.Tenant{
		{Name: "a", Prefixes: []string{"a:"}, ShareBytes: 64 * kib}, {Name: "b", Prefixes: []string{"b:"}, ShareBytes: 64 * kib},
	})
	s := &smallShares{lockstep: newLockstepIn(t, f, 5, tenants)}
	s.check(err)
	for range 1000 {
		s.step()
	}
	return s
}

// send is one connection's.
func (s *smallShares) send(replica int, name string, timeout time.Duration, commands ...command.Command) *propose.Source {
	source := &propose.Source{Deliver: func(replies submit.Pack) {
		for _, reply, rest, ok := replies.Next(); ok; _, reply, rest, ok = rest.Next() {
			outcome, _, _ := strings.Cut(command.Reply(reply).String(), " ")
			s.replies, s.unanswered = append(s.replies, name+" "+outcome), s.unanswered-1
		}
	}}
	for i, cmd := range commands {
		s.nodes[replica].Submit(source, submit.Pack(nil).Append(uint64(i), cmd), submit.Terms{Timeout: timeout})
	}
	s.unanswered += len(commands)
	return source
}

// finish also waits for the claims to end.
func (s *smallShares) finish() string {
	for s.unanswered > 0 {
		s.step()
	}
	for until := s.now + propose.LongestWait; s.now < until; {
		s.step()
	}
	for _, n := range s.nodes {
		if waiting := n.path.Backlog().BehindWaiting; waiting+n.path.Backlog().SetAsideBytes != 0 {
			s.Errorf("at replica %d, %d sources and %d bytes still wait", n.shared.Protocol.ID, waiting, n.path.Backlog().SetAsideBytes)
		}
	}
	return strings.Join(s.replies, ", ")
}

func manyKeys(prefix string, count int) command.Command {
	cmd := command.AppendGroup(nil, command.KindMSet, count)
	for i := range count {
		cmd = command.Op{Kind: command.KindSet, Key: fmt.Append(nil, prefix, i), N: 7}.Append(cmd)
	}
	return cmd
}

func TestOfFiveCommandsThatEachFitAShareOneIsTaken(t *testing.T) {
	t.Parallel()
	inEachFormat(t, func(t *testing.T, s *smallShares) {
		for replica := range s.nodes {
			s.send(replica, "large", 0, manyKeys(fmt.Sprintf("a:%d:", replica), 800))
		}
		if got := s.finish(); strings.Count(got, "OK") != 1 || strings.Count(got, "OOM") != 4 {
			t.Errorf("got %s", got)
		}
	})
}

func TestACommandThatWaitsForRoomKeepsItsPlaceAndHoldsUpNobodyElse(t *testing.T) {
	t.Parallel()
	inEachFormat(t, func(t *testing.T, s *smallShares) {
		long := "a:" + strings.Repeat("x", 500) // few keys, so that the credit lets the next commands follow at once
		increment := command.Op{Kind: command.KindIncrBy, Key: []byte(long + "0"), N: 1}.Append(nil)
		source := s.send(0, "a", 0, manyKeys(long, 50), increment)
		for s.nodes[0].path.Backlog().Waiting == 0 {
			s.step()
		}
		s.nodes[0].Submit(source, submit.Pack(nil).Append(2, increment), submit.Terms{})
		s.unanswered++
		s.send(0, "b", 0, manyKeys("b:", 1))
		if got, want := s.finish(), "b OK, a OK, a 8, a 9"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

// The read needs no room, so only its connection's order holds it back.
func TestAReadDoesNotPassAWriteThatWaitsForRoom(t *testing.T) {
	t.Parallel()
	inEachFormat(t, func(t *testing.T, s *smallShares) {
		long := "a:" + strings.Repeat("x", 500)
		s.send(0, "a", 0, manyKeys(long, 50), command.Op{Kind: command.KindGet, Key: []byte(long + "0")}.Append(nil))
		if got, want := s.finish(), `a OK, a "7"`; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

func TestAScriptMayStoreAValueThatTakesHalfAShare(t *testing.T) {
	t.Parallel()
	inEachFormat(t, func(t *testing.T, s *smallShares) {
		source := "redis.call('set', KEYS[1], string.rep('x', 30000), 'EX', 60) return 1"
		s.send(2, "script", 0, new(script.Builder).Eval([]byte(source), [][]byte{[]byte("a:k")}, nil, false))
		if got := s.finish(); got != "script 1" {
			t.Errorf("got %s", got)
		}
	})
}

func (s *smallShares) wait(span time.Duration) {
	for until := s.now + span; s.now < until; {
		s.step()
	}
}

// fill makes keys one at a time, until one is refused, and returns how.
func (s *smallShares) fill(replica int) (refusal string) {
	for {
		s.replies = nil
		s.send(replica, "small", 0, manyKeys(fmt.Sprintf("a:%d:", s.now), 1))
		for !slices.ContainsFunc(s.replies, func(r string) bool { return strings.HasPrefix(r, "small") }) {
			s.step()
		}
		if last := s.replies[len(s.replies)-1]; last != "small OK" {
			return last
		}
	}
}

func (s *smallShares) usedBytes(replica int) int64 {
	n := s.nodes[replica]
	return n.path.Admission().Tenants(n.executor.Summary())[0].UsedBytes
}
