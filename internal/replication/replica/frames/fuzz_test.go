package frames

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/digest"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// sampleFrames has a valid frame of each kind.
func sampleFrames() [][]byte {
	name := lineage.Name{Founding: 5, Cluster: 7}
	n := paxos.New(paxos.Config{Replicas: 3, Rand: rand.New(rand.NewPCG(1, 2))}, paxos.Cover{})
	n.Start(0, 0)
	n.Flush()
	protocol, _ := n.Outbox(AppendHeader(nil, kindProtocol, name, format.First, 0), 1)

	news := AppendHeader(nil, kindBeacon, name, format.Eight, 0)
	(&beacon.Beacon{News: beacon.News{Voting: true, Offer: catchup.Offer{LogEnd: 100}, Testimony: digest.Testimony{Checkpoints: []checkpoint.Name{{ID: 42, Digest: 0xd16e57}}}}}).Write(&news, format.Eight)

	request, piece := AppendHeader(nil, kindStreamRequest, name, format.First, 0), AppendHeader(nil, KindStreamPiece, name, format.First, 0)
	(&catchup.Request{Slot: 1, StreamID: 42, Bytes: 99, Want: checkpoint.Want{First: 3, End: 4, Since: 10, Until: 20}}).Write(&request)
	(&catchup.Piece{StreamID: 9, Next: catchup.Cursor{Unit: 100, Offset: 5}, Data: paxos.Founding(), LogEnd: 200}).Write(&piece)

	// From 0 to 1, with the ticket 9.
	round := append(AppendHeader(nil, KindDetour, name, format.First, 0), 0, 1, byte(PurposeRequest), 9)
	round = append(round, protocol[len(AppendHeader(nil, kindProtocol, name, format.First, 0)):]...)

	kept := AppendHeader(nil, kindKeptTime, name, format.First, 0)
	new(beacon.Beacon).AnswerWith(9, false).Write(&kept)

	return [][]byte{
		protocol, news, request, piece, round, kept,
	}
}

func FuzzParseFrame(f *testing.F) {
	for _, data := range sampleFrames() {
		if _, err := Parse(data, propose.NewDecoder(keyed.Key{}), format.Supported); err != nil {
			f.Fatalf("the sample of kind %d: %v", data[0], err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		frame, err := Parse(data, propose.NewDecoder(keyed.Key{}), format.Supported)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; used > 256*uint64(len(data))+1<<20 {
			t.Fatalf("%d bytes of input took %d bytes of memory", len(data), used)
		}
		if err != nil {
			return
		}
		if m, ok := frame.Body.(*Relayed); ok && m.Inner != nil {
			frame = m.Inner
		}
		if frame.Body == nil {
			return // nobody can tell where a frame of an unknown format ends
		}
		if _, err := Parse(append(data[:len(data):len(data)], 0), propose.NewDecoder(keyed.Key{}), format.Supported); err == nil {
			t.Fatal("a frame was accepted with a byte too many")
		}
	})
}
