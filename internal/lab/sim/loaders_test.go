//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// caller is a connection to replica 4 that names its own terms.
type caller struct {
	source  propose.Source
	replies []string
}

func (c *caller) send(s *story, terms submit.Terms, cmd command.Command) {
	c.source.Deliver = func(replies submit.Pack) {
		for _, reply, rest, ok := replies.Next(); ok; _, reply, rest, ok = rest.Next() {
			c.replies = append(c.replies, command.Reply(reply).String())
		}
	}
	s.oracle.submitted[identity(cmd)] = true
	p := s.machines[4].process
	p.do(func() { p.node.Submit(&c.source, submit.Pack(nil).Append(0, cmd), terms) })
}

// whileFetching acts once replica 4, which has been paused, has begun to fetch a state. Its
// machine was frozen for so long, if that is not zero. The state takes as long as the stall.
func whileFetching(t *testing.T, frozenFor time.Duration, stall string, acts func(s *story, thawedAt time.Duration)) {
	whileFetchingIn(t, format.Supported.Newest, frozenFor, stall, acts)
}

func whileFetchingIn(t *testing.T, f format.Number, frozenFor time.Duration, stall string, acts func(s *story, thawedAt time.Duration)) {
	shape := plainShape(5)
	shape.logBytes, shape.foundedIn = 32<<10, f
	s := newStory(shape)
	s.play(t, func() {
		s.do("ask via 4 INCRBY k 100", "wait 50ms", "partition 0123", "pause 4")
		pausedAt := s.now
		s.do("repeat 600 via 1 TH.ADD filler 1")
		if frozenFor > 0 {
			s.runFor(pausedAt + frozenFor - s.now)
			s.machines[4].gained -= s.now - pausedAt
		}
		thawedAt := s.now
		s.do("stall snapshots 4 "+stall, "partition 01234", "resume 4", "wait 300ms")
		if node := s.machines[4].process.node; node.Ready() || !node.Fetching() {
			s.failf("it is not fetching a state")
		}
		acts(s, thawedAt)
		s.do("stall snapshots 4 0ms", "until ready 4")
		if s.reached["installed a snapshot"] == 0 {
			s.failf("no state was installed")
		}
	})
}

func (c *caller) expect(s *story, want ...string) {
	if !slices.Equal(c.replies, want) {
		s.failf("got %q, want %q", c.replies, want)
	}
}

const behind = "LOADING this replica has fallen behind the others"

func TestAReplicaThatFetchesAStateKeepsALoaderWaiting(t *testing.T) {
	whileFetching(t, 0, "6s", func(s *story, _ time.Duration) {
		var loader, gateway, departed caller
		loader.send(s, submit.Terms{Patient: true}, incrBy("k", 1).command)
		departed.send(s, submit.Terms{Patient: true}, incrBy("k", 1000).command)
		gateway.send(s, submit.Terms{}, incrBy("k", 1000).command)
		s.do("wait 10ms")
		gateway.expect(s, behind)
		s.do("wait 5s", "until someone installed a snapshot")
		loader.send(s, submit.Terms{Patient: true}, incrBy("k", 2).command)
		s.machines[4].process.node.CloseSource(&departed.source)
		s.do("until ready 4", "wait 100ms")
		loader.send(s, submit.Terms{Patient: true}, incrBy("k", 4).command)
		s.do("wait 100ms")
		loader.expect(s, "101", "103", "107")
	})
}

// The majority is lost at each moment from the install until the replica serves, for half of a loader's patience.
func TestALoaderWaitsOutABriefLossOfTheMajorityAfterAFetch(t *testing.T) {
	longtest.Mark(t)
	wasWaiting := false
	for after := time.Duration(0); after < 40*ms; after += 4 * ms {
		loseMajority := func(s *story, _ time.Duration) {
			var loader caller
			loader.send(s, submit.Terms{Patient: true}, incrBy("k", 1).command)
			s.do("until someone installed a snapshot")
			s.runFor(after)
			s.do("partition 04 123", "wait 200ms")
			node := s.machines[4].process.node
			wasWaiting = wasWaiting || node.NotReady() == health.NoMajority && !node.Waiting() && len(loader.replies) == 0
			s.do("partition 01234", "until ready 4", "wait 100ms")
			loader.expect(s, "101")
		}
		whileFetchingIn(t, format.First, 0, "1s", loseMajority)
		whileFetchingIn(t, format.Eight, 0, "1s", loseMajority)
	}
	if !wasWaiting {
		t.Error("the loader's command never waited in the queue for a majority")
	}
}

func TestALoaderDoesNotWaitForAStateForEver(t *testing.T) {
	whileFetching(t, 0, "66s", func(s *story, _ time.Duration) {
		var loader caller
		loader.send(s, submit.Terms{Patient: true}, incrBy("k", 1).command)
		if s.runFor(timeouts.LoadersWait + 5*time.Second); len(loader.replies) == 0 {
			s.failf("it still waits")
		}
		s.do("wait 5s") // for the stall to end
	})
}

// The machine may have run the command after the snapshot was taken.
func TestALoadersCommandsDoNotOutlastASnapshotOfTheMachine(t *testing.T) {
	whileFetching(t, 0, "1s", func(s *story, _ time.Duration) {
		var loader caller
		loader.send(s, submit.Terms{Patient: true}, incrBy("k", 1).command)
		s.do("wait 10ms")
		s.machines[4].generation++
		s.do("wait 10ms")
		loader.expect(s, "LOADING this replica is catching up")
	})
}

// It is the Node before the fetched state that sees the time leap.
func TestALoadersReserveThatWaitsThroughAFreezeAndAFetchIsRefused(t *testing.T) {
	whileFetching(t, 7*time.Second, "1s", func(s *story, thawedAt time.Duration) {
		var loader caller
		reserve := command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 60, TTLMs: 1}.Append(nil)
		loader.send(s, submit.Terms{Patient: true, Age: s.now - thawedAt + ms}, reserve)
		s.do("until ready 4", "wait 100ms")
		loader.expect(s, command.HeldUp.String())
	})
}

// The others apply its command, and the state that they send has no replies.
func TestALoaderLearnsTheOutcomeOfWhatWasProposedBeforeAFetch(t *testing.T) {
	shape := plainShape(5)
	shape.logBytes = 32 << 10
	s := newStory(shape)
	s.play(t, func() {
		var loader, reader caller
		s.do("ask via 4 INCRBY k 100", "wait 50ms", "cut * > 4")
		loader.send(s, submit.Terms{Patient: true}, incrBy("k", 1).command)
		s.do("wait 5ms", "pause 4", "repeat 600 via 1 TH.ADD filler 1", "partition 01234", "resume 4")
		s.do("until someone installed a snapshot", "until ready 4")
		reader.send(s, submit.Terms{}, get("k").command)
		s.do("wait 100ms")
		reader.expect(s, `"101"`)
		knownbug.Expect(t, "K32", `got \["UNKNOWN`, func() error {
			if !slices.Equal(loader.replies, []string{"101"}) {
				return fmt.Errorf("it got %q", loader.replies)
			}
			return nil
		})
	})
}
