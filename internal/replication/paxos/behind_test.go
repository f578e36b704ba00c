package paxos

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func newThirdVoter(laneBytes int) *Node {
	n := newTestNode(2, Cover{})
	n.Start(0, 0)
	n.cfg.LaneBytes, n.self = laneBytes, selfAs(n.cfg, rejoin.VotingFromDisk, 1)
	return n
}

// batchAt returns a lane's Join for its first position, and then one add each.
func batchAt(n *Node, lane LaneID, position uint64) *Batch {
	var builder BatchBuilder
	header := Batch{Lane: lane, Position: position, Kind: Join}
	if position > 1 {
		header.Kind = Ordinary
		builder.Add(command.Op{Kind: command.KindAdd, Key: []byte("k"), N: 1}.Append(nil))
	}
	return builder.finish(header, newDecoder())
}

// An acceptor that hears everything but applies too slowly must not hold all
// that the others have chosen meanwhile.
func TestAnAcceptorThatIsBehindKeepsToItsCaps(t *testing.T) {
	const laneBytes, chosen = 1 << 10, 1000
	n := newThirdVoter(laneBytes)
	lane := LaneID{0, 1 << 32}
	b, previous := ballot{1, lane}, ballot{}
	for i := uint64(1); i <= chosen; i++ {
		e := &extension{index: i, origin: b, previous: previous, parts: []part{{lane: lane, through: i}}}
		previous = b
		n.Step(0, 0, &Frame{messages: []message{batchAt(n, lane, i), &extend{b, 1, []*extension{e}}, &acceptance{b, i}}})
		n.Step(0, 1, &Frame{messages: []message{&acceptance{b, i}}})
		n.Flush()
	}
	if l := n.lanes.find(lane); l.slotBytes+l.earlyBytes > 5*laneBytes || len(n.acceptor.tail) == 0 {
		t.Errorf("it holds %d bytes of a lane capped at %d, and has accepted %d extensions", l.slotBytes+l.earlyBytes, laneBytes, len(n.acceptor.tail))
	}
}

func TestAReplicaWithABacklogTakesLittleBeyondIt(t *testing.T) {
	const laneBytes, batches = 16 << 10, 100
	n := newThirdVoter(laneBytes)
	lane := LaneID{0, 1 << 32}
	b := ballot{1, lane}
	e := &extension{index: 1, origin: b, parts: []part{{lane: lane, through: 1}}}
	n.Step(0, 0, &Frame{messages: []message{&extend{b, 1, []*extension{e}}, &acceptance{b, 1}}})
	n.Step(0, 1, &Frame{messages: []message{&acceptance{b, 1}}})
	for position := uint64(1); position <= batches; position++ {
		n.Step(0, 0, &Frame{messages: []message{batchAt(n, lane, position)}})
	}
	if n.Flush(); n.lanes.find(lane).slotBytes > laneBytes/8 {
		t.Errorf("with a backlog it took %d batches", n.lanes.find(lane).taken())
	}
	learnAll(n)
	if n.Flush(); n.lanes.find(lane).taken() != batches {
		t.Errorf("without one it took %d batches, want %d", n.lanes.find(lane).taken(), batches)
	}
}
