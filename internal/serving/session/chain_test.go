package session

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func (s *script) submitChained(cmd command.Command) uint64 {
	s.lastTag++
	s.Submit(s.now, &s.source, submit.Pack(nil).Append(s.lastTag, cmd), submit.Terms{Chain: 1})
	s.wait(DefaultPace)
	return s.lastTag
}

func multi(parts ...command.Command) command.Command {
	return append(command.AppendGroup(nil, command.KindMulti, len(parts)), slices.Concat(parts...)...)
}

func TestAChainGoesAtOnceToOneReplicaAndNamesItsPredecessors(t *testing.T) {
	s := newScriptIn(t, format.Eight, Config{Replicas: 3})
	for _, cmd := range []command.Command{add("a"), get("b"), multi(add("a"), add("b"), add("a")), get("a"), add("c")} {
		s.submitChained(cmd)
	}
	var named [][]uint64
	for _, w := range s.wire {
		if named = append(named, slices.Collect(w.command.Predecessors)); w.replica != s.wire[0].replica || w.command.Validate() != nil {
			t.Errorf("%v went to replica %d", w.command, w.replica)
		}
	}
	if got := fmt.Sprint(named); got != "[[] [] [1 2] [3] []]" {
		t.Errorf("they named %s", got)
	}
}

func TestAChainMovesInOrderWhenItsReplicaIsLost(t *testing.T) {
	s := newScriptIn(t, format.Eight, Config{Replicas: 3})
	for range 3 {
		s.submitChained(add("a"))
	}
	first := s.take()
	s.reply(first[0], ok)
	s.LinkDown(s.now, first[0].replica)
	s.submitChained(add("a"))
	var got []string
	for _, w := range s.wire {
		got = append(got, fmt.Sprint(w.replica == s.wire[0].replica, w.numbering().Number, slices.Collect(w.command.Predecessors)))
	}
	if want := []string{"true 2 []", "true 3 [2]", "true 4 [3]"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestNothingPassesTheCommandThatBrokeAChain(t *testing.T) {
	s := newScriptIn(t, format.Eight, Config{Replicas: 3})
	refused, follower := s.submitChained(add("a")), s.submitChained(add("a"))
	first := s.take()
	s.reply(first[0], failure(command.CodeOOM))
	later := s.submitChained(add("a"))
	s.LinkDown(s.now, first[0].replica)
	s.flush()
	again := s.takeOne()
	if named := slices.Collect(again.command.Predecessors); !slices.Equal(named, []uint64{1}) {
		t.Fatalf("the follower went again behind %v", named)
	}
	s.reply(again, command.ChainBroken)
	s.wantNoAnswer(follower)
	s.reply(s.takeOne(), command.Withdrawn)
	for _, tag := range []uint64{refused, follower, later} {
		if !s.answers[tag].IsChainBroken() {
			t.Errorf("command %d got %v", tag, s.answers[tag])
		}
	}
}

// chainedPipeline counts up and reads a few keys, and begins a new chain whenever one has broken.
type chainedPipeline struct {
	w        *world
	source   Source
	chain    uint32
	broken   bool
	inFlight int
	unsent   []uint64
	requests []request
	commands []command.Command
}

func (w *world) offerChained(from, to time.Duration, perSecond int) *chainedPipeline {
	p := &chainedPipeline{w: w, chain: 1}
	p.source.Owner = p.hear
	w.every(from, to, time.Second/time.Duration(perSecond), func() {
		key := fmt.Sprint("k", w.random.IntN(3))
		cmd := command.Op{Kind: command.KindIncrBy, Key: []byte(key), N: 1}.Append(nil)
		if w.random.IntN(3) == 0 {
			cmd = get(key)
		}
		p.unsent = append(p.unsent, uint64(len(p.requests)))
		p.requests, p.commands = append(p.requests, request{key: key, at: w.now}), append(p.commands, cmd)
		p.send()
	})
	return p
}

func (p *chainedPipeline) send() {
	if p.broken && p.inFlight > 0 {
		return
	}
	if p.broken {
		p.broken, p.chain = false, p.chain+1
	}
	slices.Sort(p.unsent)
	for _, tag := range p.unsent {
		p.inFlight++
		p.w.Submit(p.w.now, &p.source, submit.Pack(nil).Append(tag, p.commands[tag]), submit.Terms{Chain: p.chain})
	}
	p.unsent = nil
	p.w.flush()
}

func (p *chainedPipeline) hear(replies submit.Pack) {
	for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
		if p.inFlight--; command.Reply(reply).IsChainBroken() {
			p.broken, p.unsent = true, append(p.unsent, tag)
		} else {
			p.requests[tag].reply, p.requests[tag].answered = reply, p.w.now
		}
	}
	p.send()
}

// check requires that no key was seen to go back, and returns how many commands failed, and the longest wait.
func (p *chainedPipeline) check() (failed int, longest time.Duration) {
	last := map[string]int{}
	for tag, r := range p.requests {
		if longest = max(longest, r.answered-r.at); r.reply == nil {
			p.w.Fatalf("command %d was never answered", tag)
		} else if r.reply.Code() != 0 {
			failed++
			continue
		}
		seen, _ := strconv.Atoi(strings.Trim(r.reply.String(), `"`))
		if seen < last[r.key] || seen == last[r.key] && !p.commands[tag].IsRead() {
			p.w.Fatalf("command %d, %v, got %v after %d", tag, p.commands[tag], r.reply, last[r.key])
		}
		last[r.key] = seen
	}
	return failed, longest
}

func TestAChainKeepsItsOrderOnALossyCluster(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed < 60; seed += 2 {
		w := newWorld(t, seed, Config{Deadline: 8 * second})
		w.mischief = []float64{0.001, 0.01, 0.05}[seed%3]
		p := w.offerChained(0, second, 300)
		w.kill(w.random.IntN(5), 200*ms, 600*ms)
		w.freeze(w.random.IntN(5), 400*ms, 900*ms)
		w.run(10 * time.Minute)
		if failed, _ := p.check(); failed > len(p.requests)/2 {
			t.Errorf("seed %d: %d commands failed", seed, failed)
		}
	}
}

func TestAChainOnHotKeysHardlyNoticesALostReplica(t *testing.T) {
	t.Parallel()
	for replica := range 5 {
		for name, fault := range map[string]func(*world, int, time.Duration, time.Duration){"killed": (*world).kill, "frozen": (*world).freeze} {
			w := newWorld(t, 1, Config{})
			w.inOrder = true
			fault(w, replica, 100*ms, 300*ms)
			p := w.offerChained(0, 400*ms, 20_000)
			w.run(2 * second)
			if failed, longest := p.check(); failed > 0 || longest > 15*ms || w.stats.ChainsBroken > 0 {
				t.Errorf("replica %d %s: %d failed, the longest wait was %v, and %d chains broke", replica, name, failed, longest, w.stats.ChainsBroken)
			}
		}
	}
}
