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

func (s *script) submitOrdered(cmds ...command.Command) (last uint64) {
	var pack submit.Pack
	for _, cmd := range cmds {
		s.lastTag++
		pack = pack.Append(s.lastTag, cmd)
	}
	s.Submit(s.now, &s.source, pack, submit.Terms{Ordered: true})
	s.wait(DefaultPace)
	return s.lastTag
}

// described tells each copy's number and the numbers that it names.
func described(copies []wired) string {
	var all []string
	for _, w := range copies {
		all = append(all, fmt.Sprint(w.numbering().Number, slices.Collect(w.command.Predecessors)))
	}
	return strings.Join(all, ", ")
}

// wantSent takes the copies on the wire, which must all be for one replica.
func (s *script) wantSent(want string) []wired {
	s.Helper()
	sent := s.take()
	if got := described(sent); got != want {
		s.Fatalf("it sent %q; want %q", got, want)
	}
	for _, w := range sent {
		if w.replica != sent[0].replica || w.command.Validate() != nil {
			s.Fatalf("%v went to replica %d, and the first to %d", w.command, w.replica, sent[0].replica)
		}
	}
	return sent
}

func multi(parts ...command.Command) command.Command {
	return append(command.AppendGroup(nil, command.KindMulti, len(parts)), slices.Concat(parts...)...)
}

func newOrderedScript(t *testing.T) *script { return newScriptIn(t, format.Nine, Config{Replicas: 3}) }

func TestFollowersGoAtOnceToOneReplicaAndNameTheirPredecessors(t *testing.T) {
	s := newOrderedScript(t)
	for _, cmd := range []command.Command{add("a"), add("a"), get("b"), multi(add("a"), add("b"), add("a")), get("a"), add("c")} {
		s.submitOrdered(cmd)
	}
	s.wantSent("1 [], 2 [1], 3 [], 4 [2 3], 5 [4], 6 []")
}

func TestReadsHaveNoNumbersUntilOneIsFollowed(t *testing.T) {
	s := newOrderedScript(t)
	s.submitOrdered(get("a"), get("b"), add("a"))
	s.reply(s.wantSent("0 [], 0 []")[0], ok)
	s.reply(s.wantSent("1 []")[0], ok)
	s.submitOrdered(get("a"), add("a"))
	s.wantSent("2 [], 3 [2]")
}

func TestACallNeitherFollowsNorIsFollowedBeforeTheAnswer(t *testing.T) {
	s := newOrderedScript(t)
	s.submitOrdered(add("k"), callOf(10), add("k"))
	for _, want := range []string{"1 []", "2 []", "3 []"} {
		s.wait(ms)
		s.reply(s.wantSent(want)[0], ok)
	}
}

func TestALineMovesInOrderWhenItsReplicaIsLost(t *testing.T) {
	s := newOrderedScript(t)
	s.submitOrdered(add("a"), add("a"), add("a"))
	first := s.take()
	s.reply(first[0], ok)
	s.LinkDown(s.now, first[0].replica)
	s.submitOrdered(add("a"))
	s.wantSent("2 [], 3 [2], 4 [3]")
}

func TestALineStaysThroughAFalseAlarmAndGoesWithItsHedge(t *testing.T) {
	s := newOrderedScript(t)
	s.submitOrdered(add("a"), add("a"))
	first := s.take()[0]
	s.wait(s.links.trip.suspectAfter())
	s.submitOrdered(add("a"))
	if late := s.wantSent("3 [2]")[0]; late.replica != first.replica || s.stats.Suspicions != 1 {
		t.Fatalf("after %d suspicions it went to replica %d, and its predecessors to %d", s.stats.Suspicions, late.replica, first.replica)
	}
	for len(s.wire) == 0 && s.now < second {
		s.wait(ms / 10)
	}
	s.submitOrdered(add("a"))
	if hedge := s.wantSent("1 [], 2 [1], 3 [2], 4 [3]")[0]; hedge.replica == first.replica {
		t.Error("the hedge went to the same replica")
	}
}

func TestALineThatMovesWaitsForItsPredecessors(t *testing.T) {
	s := newOrderedScript(t)
	s.submitOrdered(add("a"), add("a"))
	first := s.take()
	from := first[0].replica
	s.source.line.moveTo(&s.links.all[(from+1)%3])
	s.submitOrdered(add("a"))
	s.wantSent("")
	s.reply(first[1], ok)
	if moved := s.wantSent("3 []")[0]; moved.replica == from {
		t.Error("it went to the old replica")
	}
}

func TestTheFollowersOfARefusedCommandGoAgain(t *testing.T) {
	s := newOrderedScript(t)
	last := s.submitOrdered(add("a"), add("a"), add("a"))
	first := s.take()
	s.reply(first[0], failure(command.CodeOOM))
	s.wantAnswer(last-2, command.CodeOOM)
	s.reply(first[1], command.ChainBroken)
	s.submitOrdered(add("a")) // it must not go behind a copy that is bound to come back
	s.reply(first[2], command.ChainBroken)
	for _, w := range s.wantSent("4 [], 5 [4]") {
		s.reply(w, ok)
	}
	s.wantAnswer(last, 0)
	s.wantSent("6 []")
}

// The third does not name the first.
func TestARefusalWaitsForThePredecessors(t *testing.T) {
	for _, refusal := range []command.Code{command.CodeErr, command.CodeOOM} {
		s := newOrderedScript(t)
		last := s.submitOrdered(add("a"), add("a"), add("a"))
		first := s.take()
		s.reply(first[1], failure(refusal))
		s.reply(first[2], command.ChainBroken)
		s.wantNoAnswer(last - 1)
		s.wantSent("")
		s.reply(first[0], ok)
		if len(s.wire) == 0 {
			t.Errorf("after %v, nothing follows the first one's answer", refusal)
		}
	}
}

func TestAFollowerThatNeedsARunnerGoesUnchainedOnceNoCopyCanRun(t *testing.T) {
	s := newOrderedScript(t)
	tag := s.submitOrdered(add("a"), get("a"))
	first := s.take()
	s.reply(first[0], ok)
	s.LinkDown(s.now, first[0].replica)
	s.flush()
	s.reply(s.wantSent("2 []")[0], command.ChainBroken)
	withdrawal := s.takeOne()
	if !withdrawal.command.IsWithdrawal() {
		t.Fatalf("with a copy in doubt, it sent %v", withdrawal.command)
	}
	s.reply(withdrawal, command.Withdrawn)
	s.reply(s.wantSent("0 []")[0], longString())
	s.wantAnswer(tag, 0)
}

func TestReadsOfAStringFindOutOnlyOnceThatTheyNeedARunner(t *testing.T) {
	s := newOrderedScript(t)
	s.source.conflictsUntil = never
	s.submitOrdered(get("a"), get("a"), get("a"))
	for _, w := range s.wantSent("1 [], 2 [1], 3 [2]") {
		s.reply(w, command.ChainBroken)
	}
	for range 3 {
		s.reply(s.wantSent("0 []")[0], longString())
	}
	s.wantAnswer(s.lastTag, 0)
}

func TestAReadThatFindsNoRoomInItsSessionGoesWithoutANumber(t *testing.T) {
	s := newOrderedScript(t)
	s.submitOrdered(add("a"), get("a"))
	first := s.take()
	s.reply(first[0], ok)
	s.reply(first[1], command.SessionsCrowded)
	s.wantSent("0 []")
}

func TestALongLineOfRefusalsCostsFewCopies(t *testing.T) {
	const length = 400
	for name, other := range map[string]command.Command{"all are refused": add("new"), "every other is": get("new")} {
		s := newOrderedScript(t)
		s.submitOrdered(slices.Repeat([]command.Command{add("new"), other}, length/2)...)
		copies, ran := 0, map[uint64]bool{}
		for rounds := 0; len(s.answers) < length && rounds < 2*length; rounds++ {
			for _, w := range s.take() {
				reply := failure(command.CodeOOM)
				if op, _ := w.command.Op(); op.Kind == command.KindGet {
					if reply = ok; slices.ContainsFunc(slices.Collect(w.command.Predecessors), func(n uint64) bool { return !ran[n] }) {
						reply = command.ChainBroken
					}
				}
				copies, ran[w.numbering().Number] = copies+1, reply.Code() == 0
				s.reply(w, reply)
			}
		}
		if len(s.answers) < length || copies > 5*length {
			t.Errorf("if %s, %d copies brought %d answers", name, copies, len(s.answers))
		}
	}
}

// orderedPipeline counts up and reads a few keys.
type orderedPipeline struct {
	w        *world
	source   Source
	requests []request
	commands []command.Command
}

func (w *world) offerOrdered(from, to time.Duration, perSecond int) *orderedPipeline {
	return w.offerOrderedOn("k", from, to, perSecond)
}

func (w *world) offerOrderedOn(prefix string, from, to time.Duration, perSecond int) *orderedPipeline {
	p := &orderedPipeline{w: w}
	p.source.Owner = p.hear
	w.every(from, to, time.Second/time.Duration(perSecond), func() {
		key := fmt.Sprint(prefix, w.random.IntN(3))
		cmd := command.Op{Kind: command.KindIncrBy, Key: []byte(key), N: 1}.Append(nil)
		if w.random.IntN(3) == 0 {
			cmd = get(key)
		}
		w.Submit(w.now, &p.source, submit.Pack(nil).Append(uint64(len(p.requests)), cmd), submit.Terms{Ordered: true, Timeout: w.timeout})
		p.requests, p.commands = append(p.requests, request{key: key, at: w.now}), append(p.commands, cmd)
		w.flush()
	})
	return p
}

func (p *orderedPipeline) hear(replies submit.Pack) {
	for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
		if p.requests[tag].reply != nil {
			p.w.Fatalf("command %d was answered twice", tag)
		}
		p.requests[tag].reply, p.requests[tag].answered = reply, p.w.now
	}
}

// check requires that no key was seen to go back, and returns how many commands failed, and the longest wait.
func (p *orderedPipeline) check() (failed int, longest time.Duration) {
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
	for key := range last {
		p.checkCount(key)
	}
	return failed, longest
}

// checkCount requires that a key was counted up once for each outcome, and at most once more for each UNKNOWN.
func (p *orderedPipeline) checkCount(key string) {
	ran, unknown := 0, 0
	for tag, r := range p.requests {
		switch code := r.reply.Code(); {
		case r.key != key || p.commands[tag].IsRead():
		case code == 0:
			ran++
		case code == command.CodeUnknown:
			unknown++
		}
	}
	if count, _ := strconv.Atoi(strings.Trim(p.w.apply(get(key)).String(), `"`)); count < ran || count > ran+unknown {
		p.w.Fatalf("%s is %d after %d outcomes and %d in doubt", key, count, ran, unknown)
	}
}

func TestAChainKeepsItsOrderOnALossyCluster(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed < 60; seed += 2 {
		w := newWorld(t, seed, Config{Deadline: 8 * second})
		w.mischief = []float64{0.001, 0.01, 0.05}[seed%3]
		w.timeout = time.Minute
		p := w.offerOrdered(0, second, 300)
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
			p := w.offerOrdered(0, 400*ms, 20_000)
			w.run(2 * second)
			if failed, longest := p.check(); failed > 0 || longest > 15*ms || w.stats.ChainsBroken > 0 {
				t.Errorf("replica %d %s: %d failed, the longest wait was %v, and %d chains broke", replica, name, failed, longest, w.stats.ChainsBroken)
			}
		}
	}
}

// late counts the commands that missed 20 ms, since each reply also waits for those before it.
func (p *orderedPipeline) late() (late int) {
	var writtenAt time.Duration
	for _, r := range p.requests {
		if writtenAt = max(writtenAt, r.answered); r.reply.Code() != 0 || writtenAt-r.at > 20*ms {
			late++
		}
	}
	return late
}

// The round trip is about 5 ms, as on a real cluster. 10 ms of traffic are 0.1% of ten seconds.
func TestAtSeventyPercentALostReplicaMakesLittleLate(t *testing.T) {
	t.Parallel()
	const capacity, connections, from, to = 40_000, 16, 600 * ms, 1100 * ms
	slowed := func(by time.Duration) func(*world, int, time.Duration, time.Duration) {
		return func(w *world, i int, from, to time.Duration) {
			w.at(from, func() { w.replicas[i].slowness += by })
			w.at(to, func() { w.replicas[i].slowness -= by })
		}
	}
	// Each replica's executor in turn stands still for 25 ms, as when its table grows.
	hiccups := func(w *world, i int, from, to time.Duration) {
		w.every(from, to, 60*ms, func() { w.replicas[i%5].stalledUntil, i = w.now+25*ms, i+1 })
	}
	for name, fault := range map[string]func(*world, int, time.Duration, time.Duration){
		"stopped": func(w *world, i int, from, to time.Duration) { w.refuse(i, from, to, command.CodeLoading) },
		"hiccups": hiccups, "killed": (*world).kill, "frozen": (*world).freeze, "6 ms slower": slowed(6 * ms), "10 ms slower": slowed(10 * ms), "14 ms slower": slowed(14 * ms),
		"20 ms slower": slowed(20 * ms), "100 ms slower": slowed(100 * ms),
	} {
		w := newWorld(t, 1, Config{})
		w.inOrder, w.cost = true, second/capacity
		for i := range w.replicas {
			w.replicas[i].slowness = 2 * ms
		}
		fault(w, 2, from, to)
		var pipelines []*orderedPipeline
		for i := range connections {
			pipelines = append(pipelines, w.offerOrderedOn(fmt.Sprint("k", i, ":"), time.Duration(i)*30*time.Microsecond, 1500*ms, capacity*7/10/connections))
		}
		w.run(3 * second)
		late := 0
		for _, p := range pipelines {
			p.check()
			late += p.late()
		}
		traffic := time.Duration(late) * second / (capacity * 7 / 10)
		t.Logf("%s: %v of traffic was late, with %.2f%% more copies", name, traffic, 100*w.extraCopies())
		if traffic > 10*ms || w.extraCopies() > 0.02 {
			t.Errorf("%s: %v of traffic was late, with %+v", name, traffic, w.stats)
		}
	}
}
