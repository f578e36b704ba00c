package paxos

import (
	"reflect"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func encode(messages ...message) []byte {
	var w wire.Writer
	for _, m := range messages {
		if b, isBatch := m.(*Batch); isBatch {
			m = b.forPeers()
		}
		appendMessage(&w, m)
	}
	return w
}

func someParts() []part {
	return []part{
		{LaneID{0, 5 << 32}, 11, []pick{}},
		{LaneID{2, 6<<32 | 9}, 12, []pick{{13, Bits{5}}, {300, Bits{0, 0, 0, 1 << 63}}}},
	}
}

// everyMessage has one of each kind. No field is zero and neighbours differ, so
// one that is dropped or swapped shows.
func everyMessage() []message {
	lane := LaneID{2, 3<<32 | 77}
	b1, b2 := ballot{4, lane}, ballot{5, LaneID{1, 8 << 32}}
	run := []*extension{{21, b2, b1, someParts(), 0b10, moment{}}, {22, b2, b2, []part{}, 0b1000101, moment{1 << 60, 1<<60 - 30, 3}}}
	incarnations, far := rejoin.Incarnations{1, 2, 3, 4, 5, 6, 7}, rejoin.Progress{Incarnation: 9 << 32, Syncs: 1000}
	v := vote{lane, 14, 15, firstBits(70), false, 0}
	return []message{
		batchOf(Ordinary, commandOn(command.KindAdd, "a"), commandOn(command.KindGet, "b")),
		describedBy(&Decoder{isCommon: true}, [][]byte{{byte(Write), 0, 7, 0}, {byte(Read), 1, 8, 1}}),
		&fetchBatches{lane, 16, 17},
		&votes{member: true, start: 1, base: 2, first: 3, durable: 4, votes: []vote{v, {lane, 15, 16, Bits{}, true, 0}}},
		&votes{start: 5, base: 6, first: 7, durable: 8, votes: []vote{v}, time: 1 << 60},
		&askWord{lane, 28},
		(*word)(&someParts()[1]),
		&resendVotes{18},
		&extend{b2, 19, run},
		&fetchProposal{20},
		&acceptance{b1, 23},
		&chosen{b1, run[0]},
		&prepare{b2},
		&promise{ballot: b2, base: 20, accepted: b1, tail: run, joined: incarnations},
		&reserve{Incarnation: lane.Incarnation, Voted: lane.Incarnation / 2, Trusted: true},
		&reservations{Reserved: incarnations, Yours: far},
		&status{
			voting: true, room: true, hears: 0b101, base: 24, loggedBase: 22, promised: b1,
			leads: acceptance{b2, 25}, yours: far, taken: []lanePosition{{lane, 26}},
		},
		&status{voting: true, eligible: true, taken: []lanePosition{}},
		&status{follows: true, taken: []lanePosition{}},
		&v,
		&votesDiscarded{},
		&acceptorState{rejoin.Record{Trusted: true, Reserved: incarnations, Seen: [MaxReplicas]rejoin.Progress{1: far, 6: {Incarnation: 1, Syncs: 2}}}, b1},
		&progress{far},
		&restatement{27, 0}, &restatement{27, 2},
	}
}

func TestEveryKindOfMessageRoundTrips(t *testing.T) {
	tested := map[kind]bool{}
	for _, m := range everyMessage() {
		k, _ := readEnvelope(wire.NewReader(encode(m)))
		tested[k] = true
		got, err := newDecoder().readMessages(wire.NewReader(encode(m)))
		if err != nil || !reflect.DeepEqual(got, []message{m}) {
			t.Errorf("%T %+v came back as %+v, %v", m, m, got, err)
		}
	}
	for k := range kind(1 << kindBits) {
		if known := newDecoder().readMessage(k, wire.NewReader(nil)) != nil; known != tested[k] {
			t.Errorf("kind %d: known to the decoder: %v, tested: %v", k, known, tested[k])
		}
	}
}

func TestAMessageOfTheWrongLengthIsRefused(t *testing.T) {
	for _, m := range everyMessage() {
		whole := encode(m)[4:]
		wrong := [][]byte{append(whole, 0)}
		for length := range whole {
			wrong = append(wrong, whole[:length])
		}
		for _, content := range wrong {
			r := wire.NewReader(content)
			if newDecoder().readMessage(m.kind(), r); r.End() == nil {
				t.Errorf("a %T of %d bytes was accepted with %d", m, len(whole), len(content))
			}
		}
	}
}

func TestANodeGivesBackTheCoverThatItStartedFrom(t *testing.T) {
	want := Cover{Base: 40, Identity: Identity{Cluster: 41, Secrets: keyed.Secrets{FormerSeed: 42}.Complete(keyed.Random())}, Format: 6, origin: ballot{43, LaneID{1, 44}}, joined: rejoin.Incarnations{5 << 32}, parts: someParts(), sinceBarrier: 7}
	want.terms = terms{{first: 30, mark: 45, holders: 0b11}, {first: 38, mark: 46}}
	parsed, err := ParseCover(newTestNode(0, want).Cover().Encode())
	if err != nil || !reflect.DeepEqual(parsed, want) {
		t.Errorf("got %+v, %v; want %+v", parsed, err, want)
	}
}

func TestReplayRefusesAnExtensionThatDoesNotFit(t *testing.T) {
	join := new(BatchBuilder).finish(Batch{Lane: LaneID{1, 1 << 32}, Position: 1, Kind: Join}, newDecoder())
	b := ballot{1, join.Lane}
	first := &chosen{b, &extension{index: 1, origin: b, parts: []part{{lane: join.Lane, through: 1}}}}
	for name, e := range map[string]*extension{
		"after a gap":              {index: 3, origin: b, previous: b},
		"of another history":       {index: 2, origin: b, previous: ballot{round: 9}},
		"naming a missing batch":   {index: 2, origin: b, previous: b, parts: []part{{lane: join.Lane, through: 2}}},
		"picking from settled one": {index: 2, origin: b, previous: b, parts: []part{{join.Lane, 1, []pick{{1, Bits{1}}}}}},
	} {
		n := newTestNode(0, Cover{})
		if err := replay(n, append(Founding(), encode(join, first)...)); err != nil {
			t.Fatal(err)
		}
		if replay(n, encode(&chosen{b, e})) == nil {
			t.Errorf("an extension %s was replayed", name)
		}
	}
}
