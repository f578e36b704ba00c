package paxos

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// stage is replica 0 of five. The test plays the other four, and the disk.
type stage struct {
	*Node
	t *testing.T
	// groups is its durable log, and applied counts the commands learned.
	groups  [][]byte
	applied int
}

func nth(count int) rejoin.Incarnation { return rejoin.Incarnation(count) << 32 }

func ballotOf(round uint64, owner int) ballot { return ballot{round, LaneID{owner, nth(1)}} }

// founded is the cover of a cluster in which every first incarnation has joined.
func founded() (c Cover) {
	for id := range 5 {
		c.joined[id] = nth(1)
		c.parts = append(c.parts, part{lane: LaneID{id, nth(1)}, through: 1})
	}
	return c
}

// starting returns a replica that has replayed a log and not yet joined.
func starting(t *testing.T, groups ...[]byte) *stage {
	s := &stage{t: t, groups: groups}
	s.Node = New(Config{
		Replicas: 5, Commands: testCommands{}, LaneBytes: 1 << 20, Timeouts: stageTimeouts, Rand: rand.New(rand.NewPCG(1, 1)),
	}, founded())
	s.Allow(unlimited)
	for _, group := range groups {
		if err := replay(s.Node, group); err != nil {
			t.Fatal(err)
		}
	}
	s.Start(0, 0)
	return s
}

var stageTimeouts = timeouts.Protocol{Heartbeat: time.Second, Dead: time.Hour, CoordinatorSilent: time.Hour}

func member(t *testing.T) *stage {
	s := starting(t, Founding())
	s.self = selfAs(s.cfg, rejoin.Member, 1)
	return s
}

// votingFromDisk is a member's next incarnation, when too few others are voting.
func votingFromDisk(t *testing.T, groups ...[]byte) *stage {
	s := starting(t, groups...)
	s.self = selfAs(s.cfg, rejoin.VotingFromDisk, 2)
	return s
}

// zeros makes an incarnation's random part zero, so that it is the incarnation of its count.
type zeros struct{}

func (zeros) Uint64() uint64 { return 0 }

// selfAs wins the incarnation of the given count from all peers, and takes it to a standing.
func selfAs(cfg *Config, standing rejoin.Standing, count int) *rejoin.Replica {
	var incarnations rejoin.Incarnations
	for id := range cfg.Replicas {
		incarnations[id] = nth(1)
	}
	incarnations[cfg.ID] = nth(count - 1)
	r := rejoin.New(rejoin.Config{ID: cfg.ID, Replicas: cfg.Replicas, Timeouts: stageTimeouts, Rand: rand.New(zeros{})}, incarnations)
	r.Restore(rejoin.Record{Trusted: standing != rejoin.Untrusted})
	alone := rejoin.Cluster{Joined: incarnations, Room: true}
	r.Tick(0, alone)
	r.Synced(r.Record())
	for id := range cfg.Replicas {
		r.HearAnswer(id, nth(1), &rejoin.Answer{Reserved: r.Record().Reserved})
	}
	if r.Tick(2*stageTimeouts.MajorityAbsent(), alone); standing == rejoin.Member {
		r.BecomeMember()
	}
	r.Logged()
	return r
}

// hear takes a frame from a peer's first incarnation, and does all that follows.
func (s *stage) hear(from int, messages ...message) { s.hearFrom(LaneID{from, nth(1)}, messages...) }

func (s *stage) hearFrom(sender LaneID, messages ...message) {
	s.Step(0, sender.Replica, &Frame{incarnation: sender.Incarnation, messages: messages})
	for range 3 {
		s.Flush()
		s.sync()
		s.applied += learnAll(s.Node)
	}
}

func (s *stage) sync() {
	if group := s.Seal(nil, func(at uint64, _ int) uint64 { return at + 1 }); group != nil {
		s.groups = append(s.groups, group)
		s.Synced()
	}
}

// told returns the messages of one type that are waiting for a peer, and empties its outbox.
func told[M message](s *stage, to int) (found []M) {
	data, ok := s.Outbox(nil, to)
	if !ok {
		return nil
	}
	frame, err := newDecoder().Frame(data)
	if err != nil {
		s.t.Fatal(err)
	}
	for _, m := range frame.messages {
		if m, ok := m.(M); ok {
			found = append(found, m)
		}
	}
	return found
}

// announced returns the furthest acceptance that is waiting for replica 1.
func (s *stage) announced() (furthest acceptance) {
	for _, a := range told[*acceptance](s, 1) {
		furthest = *a
	}
	return furthest
}

func (s *stage) require(ok bool, complaint string) {
	if s.t.Helper(); !ok {
		s.t.Fatal(complaint)
	}
}

// debitBy is the first batch of commands in a replica's first lane.
func debitBy(replica int) *Batch {
	var d BatchBuilder
	d.Add(commandOn(command.KindDebit, "k"))
	return d.finish(Batch{Lane: LaneID{replica, nth(1)}, Position: 2}, newDecoder())
}

// proposeDebit is debitBy for the replica under test, which learns no other's by the fast path.
func (s *stage) proposeDebit(stamp int64) *Batch {
	var d BatchBuilder
	d.Add(commandOn(command.KindDebit, "k"))
	return s.Propose(&d, stamp)
}

func joinOf(lane LaneID) *Batch {
	return new(BatchBuilder).finish(Batch{Lane: lane, Position: 1, Kind: Join}, newDecoder())
}

func through(b *Batch) []part { return []part{{lane: b.Lane, through: b.Position}} }

// chain returns so many empty extensions of one ballot, from the first on.
func chain(b ballot, length int) (run []*extension) {
	var previous ballot
	for i := range length {
		run, previous = append(run, &extension{index: uint64(i + 1), origin: b, previous: previous}), b
	}
	return run
}

// voteLogOf is a member's whole vote log, all of it durable.
func voteLogOf(cast ...vote) *votes {
	return &votes{member: true, start: 1, first: 1, durable: uint64(1 + len(cast)), votes: cast}
}

func cleanOn(b *Batch, base uint64) vote {
	return vote{lane: b.Lane, position: b.Position, base: base, clean: firstBits(b.Len())}
}

func uncleanOn(b *Batch) vote { return vote{lane: b.Lane, position: b.Position} }
