package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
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

func newSmallShares(t *testing.T) *smallShares {
	tenants, err := tenant.NewSet([]tenant.Tenant{
		{Name: "a", Prefixes: []string{"a:"}, ShareBytes: 64 * kib}, {Name: "b", Prefixes: []string{"b:"}, ShareBytes: 64 * kib},
	})
	s := &smallShares{lockstep: newLockstep(t, 5, tenants)}
	s.check(err)
	for range 1000 {
		s.step()
	}
	return s
}

// send is one connection's.
func (s *smallShares) send(replica int, name string, timeout time.Duration, commands ...command.Command) *Source {
	source := &Source{Deliver: func(replies submit.Pack) {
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

// finish also waits for the bids to end.
func (s *smallShares) finish() string {
	for s.unanswered > 0 {
		s.step()
	}
	for until := s.now + 2*bidSpan; s.now < until; {
		s.step()
	}
	for _, n := range s.nodes {
		if bids := n.intake.admission.Bids(n.Stamp()); len(bids)+len(n.intake.bidders.leading)+n.lookups.bytes != 0 {
			s.Errorf("replica %d still has the bids %v, and %d bytes", n.Protocol.ID, bids, n.lookups.bytes)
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
	s := newSmallShares(t)
	for replica := range s.nodes {
		s.send(replica, "large", 0, manyKeys(fmt.Sprintf("a:%d:", replica), 800))
	}
	if got := s.finish(); strings.Count(got, "OK") != 1 || strings.Count(got, "OOM") != 4 {
		t.Errorf("got %s", got)
	}
}

func TestACommandThatBidsKeepsItsPlaceAndHoldsUpNobodyElse(t *testing.T) {
	s := newSmallShares(t)
	long := "a:" + strings.Repeat("x", 500) // few keys, so that the credit lets the next commands follow at once
	increment := command.Op{Kind: command.KindIncrBy, Key: []byte(long + "0"), N: 1}.Append(nil)
	source := s.send(0, "a", 0, manyKeys(long, 50), increment)
	for range 100 {
		s.step()
	}
	s.nodes[0].Submit(source, submit.Pack(nil).Append(2, increment), submit.Terms{})
	s.unanswered++
	s.send(0, "b", 0, manyKeys("b:", 1))
	if got, want := s.finish(), "b OK, a OK, a 8, a 9"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAScriptMayStoreAValueThatTakesHalfAShare(t *testing.T) {
	s := newSmallShares(t)
	source := "redis.call('set', KEYS[1], string.rep('x', 30000), 'EX', 60) return 1"
	s.send(2, "script", 0, new(script.Builder).Eval([]byte(source), [][]byte{[]byte("a:k")}, nil, false))
	if got := s.finish(); got != "script 1" {
		t.Errorf("got %s", got)
	}
}

func TestACommandWithoutTimeToBidIsToldAtOnce(t *testing.T) {
	s := newSmallShares(t)
	s.send(0, "large", 20*time.Millisecond, manyKeys("a:", 800))
	if got := s.finish(); got != "large TRYAGAIN" {
		t.Errorf("got %s", got)
	}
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
	return n.intake.admission.Tenants(n.executor.Summary())[0].UsedBytes
}

func TestCommandsOfReplicasThatAreCutOffCannotPassAShare(t *testing.T) {
	longtest.Mark(t)
	propose := map[string]func(*smallShares){
		"a command that has bid": func(s *smallShares) {
			s.send(3, "large", 0, manyKeys("a:large:", 700))
			s.wait(bidSpan - time.Millisecond)
			s.cutOff = []int{3}
		},
		"a fifth at each of two": func(s *smallShares) {
			s.cutOff = []int{3, 4}
			for _, replica := range s.cutOff {
				s.send(replica, "large", 0, manyKeys(fmt.Sprintf("a:large:%d:", replica), 150))
			}
		},
	}
	for name, propose := range propose {
		for away, refusal := range map[time.Duration]string{time.Second: "small TRYAGAIN", 7 * time.Second: "small OOM"} {
			t.Run(fmt.Sprint(name, " ", away), func(t *testing.T) {
				t.Parallel()
				s := newSmallShares(t)
				propose(s)
				if s.wait(away); s.nodes[3].intake.flights.byPosition[s.nodes[3].intake.flights.newest] == nil {
					t.Fatal("no command is held up")
				}
				if got := s.fill(0); got != refusal {
					t.Errorf("with %d bytes used, the others say %s", s.usedBytes(0), got)
				}
				s.reconnect()
				s.wait(2 * time.Second)
				if got := s.fill(0); got != "small OOM" {
					t.Errorf("afterwards they say %s", got)
				}
				s.wait(10 * time.Millisecond)
				for replica := range s.nodes {
					if used := s.usedBytes(replica); used > 68*kib || used < 63*kib {
						t.Errorf("at replica %d the tenant has %d bytes", replica, used)
					}
				}
			})
		}
	}
}

// The share would be full long before the others could notice the silence.
func TestAShareHoldsInTheFirstMomentOfAFault(t *testing.T) {
	s := newSmallShares(t)
	s.cutOff = []int{3, 4}
	for _, replica := range s.cutOff {
		s.send(replica, "large", 0, manyKeys(fmt.Sprintf("a:large:%d:", replica), 150))
	}
	for until := s.now + 80*time.Millisecond; s.now < until; s.step() {
		s.send(0, "small", 0, manyKeys(fmt.Sprintf("a:%d:", s.now), 2))
	}
	s.reconnect()
	if s.wait(2 * time.Second); s.usedBytes(0) > 68*kib || strings.Count(strings.Join(s.replies, ","), "large OK") != 2 {
		t.Errorf("the tenant has %d bytes, after %d replies", s.usedBytes(0), len(s.replies))
	}
}

func TestAShareHoldsWhileAReplicaLags(t *testing.T) {
	s := newSmallShares(t)
	s.lag = 600 * time.Millisecond
	s.wait(2 * time.Second)
	for until := s.now + 500*time.Millisecond; s.now < until; s.step() {
		if s.unanswered < 4 {
			s.send(0, "small", 0, manyKeys(fmt.Sprintf("a:%d:", s.now), 2))
		}
	}
	s.send(4, "large", 5*time.Second, manyKeys("a:large:", 150))
	if s.wait(2 * time.Second); s.usedBytes(0) > 68*kib || !slices.Contains(s.replies, "large OK") {
		t.Errorf("the tenant has %d bytes, after %q", s.usedBytes(0), s.replies[len(s.replies)-3:])
	}
	// The tenant is slowed to what that replica has seen, but gets all of its share.
	for range 5 {
		s.fill(0)
		s.wait(time.Second)
	}
	if refusal := s.fill(0); refusal != "small OOM" || s.usedBytes(0) < 63*kib {
		t.Errorf("in the end it gets %s, with %d bytes", refusal, s.usedBytes(0))
	}
}
