package paxos

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// weighed are numbered commands whose weights take from one to four bytes.
type weighed struct{ numbered }

func (w weighed) Describe(cmd []byte, keys *Keys) (weight int, err error) {
	keys.Use(cmd, Add)
	_, err = w.numbered.Describe(cmd, keys)
	return len(cmd) * len(cmd) * len(cmd), err
}

// unread fails whoever looks at a command.
type unread struct{ *testing.T }

func (u unread) Describe([]byte, *Keys) (int, error) {
	u.Fatal("a described command was read")
	return 0, nil
}

func describedBy(decoder *Decoder, commands [][]byte) *Batch {
	d := BatchBuilder{keys: Keys{hash: decoder.hash()}}
	for _, c := range commands {
		weight, _ := weighed{}.Describe(c, d.Keys())
		d.AddDescribed(c, weight)
	}
	return d.finish(Batch{Lane: LaneID{0, 1}, Position: 2}, decoder)
}

func TestADescriptionIsWhatReadingTheCommandsWouldGive(t *testing.T) {
	rng, key := rand.New(rand.NewPCG(5, 0)), keyed.Key{}.Derive("common")
	proposer, voter := &Decoder{Commands: unread{t}, HashKey: key, isCommon: true}, &Decoder{Commands: unread{t}}
	for range 300 {
		commands := randomNumbered(rng, 200)
		commands[0] = bytes.Repeat(commands[0], rng.IntN(50))
		sent := describedBy(proposer, commands)
		got, err := voter.readMessages(wire.NewReader(encode(sent)))
		want := (&Decoder{Commands: weighed{}, HashKey: key}).readBatch(wire.NewReader(sent.encoded))
		if err != nil {
			t.Fatal(err)
		}
		if b := got[0].(*Batch); !slices.Equal(b.spans, want.spans) || !slices.Equal(b.uses, want.uses) || b.hashName != want.hashName ||
			!slices.Equal(b.numbers.blocks, want.numbers.blocks) || !slices.Equal(b.numbers.uses, want.numbers.uses) || !slices.Equal(sent.spans, want.spans) {
			t.Fatalf("the voter has %+v, and reading gives %+v", b.description, want.description)
		}
	}
}

func TestADescribedBatchThatHasChangedIsRefused(t *testing.T) {
	sent := describedBy(&Decoder{isCommon: true}, [][]byte{{2, 0, 7, 0}, {2, 0, 8, 0, 0, 0, 7, 0}})
	for bit := range 8 * (len(sent.described) + len(sent.encoded)) {
		data := slices.Concat(sent.described, sent.encoded)
		data[bit/8] ^= 1 << (bit % 8)
		r := wire.NewReader(data)
		if readDescribedBatch(r); r.End() == nil {
			t.Fatalf("it was taken with bit %d changed", bit)
		}
	}
}

// FuzzDescription puts the checksum right, so as to get beyond it.
func FuzzDescription(f *testing.F) {
	sent := describedBy(&Decoder{isCommon: true}, randomNumbered(rand.New(rand.NewPCG(6, 0)), 100))
	f.Add(wire.NewReader(sent.described).Bytes(), sent.encoded)
	f.Fuzz(func(t *testing.T, description, encoded []byte) {
		var w wire.Writer
		w.Bytes(description)
		r := wire.NewReader(append(binary.LittleEndian.AppendUint32(w, checksum(description)^checksum(encoded)), encoded...))
		b := readDescribedBatch(r)
		if r.End() != nil {
			return
		}
		var set pendingSet
		AppendCommands([][]byte{}, Chosen{Batch: b, Commands: set.admit(b)})
		if set.release(b); set.used != 0 || len(set.numbers.blocks) != 0 {
			t.Fatalf("%d keys and %d blocks outlast their batch", set.used, len(set.numbers.blocks))
		}
	})
}

func TestNothingIsCleanBesideHashesUnderAnotherKey(t *testing.T) {
	commands := [][]byte{{byte(Write), 0, 1, 0}}
	first, second := describedBy(&Decoder{}, commands), describedBy(&Decoder{HashKey: keyed.Key{}.Derive("other")}, commands)
	var set pendingSet
	if set.admit(first).empty() || !set.admit(second).empty() {
		t.Fatal("two copies of one command were both clean, or neither")
	}
	set.release(first)
	if third := describedBy(&Decoder{HashKey: keyed.Key{}.Derive("other")}, [][]byte{{byte(Write), 0, 2, 0}}); set.admit(third).empty() {
		t.Fatal("a batch that is settled still makes others unclean")
	}
}

func TestADescriptionIsSentFromFormatTenOnAndNeverLogged(t *testing.T) {
	for _, f := range []format.Number{format.Nine, format.Ten} {
		s := member(t)
		s.base.format, s.base.identity.Secrets = f, keyed.Secrets{}.Complete(keyed.Key{})
		proposed := s.proposeDebit(0)
		s.require((told[*Batch](s, 1)[0].described != nil) == (f == format.Ten), "it is sent in the wrong form")
		s.hear(2, &fetchBatches{proposed.Lane, 2, 2})
		s.require(!slices.ContainsFunc(told[*Batch](s, 2), func(b *Batch) bool { return !reflect.DeepEqual(b.described, proposed.described) }), "it is served in another")
		logged := slices.Concat(s.groups...)
		s.require(bytes.Contains(logged, encode(batchOnly(proposed))), "the log does not have the bare batch")
	}
}

func batchOnly(b *Batch) *Batch { return &Batch{encoded: b.encoded} }

// The edge relies on this. Whatever the voters have settled, the later command is clean only once the earlier is in their base.
func TestACommandIsNotCleanBehindARivalInItsOwnLane(t *testing.T) {
	debit, other := commandOn(command.KindDebit, "k"), commandOn(command.KindDebit, "other")
	var set pendingSet
	if clean := set.admit(batchOf(Ordinary, debit, debit, other)); clean != (Bits{0b101}) {
		t.Errorf("within a batch, %b are clean", clean)
	}
	if clean := set.admit(batchOf(Ordinary, other)); !clean.empty() {
		t.Error("it may overtake the batch before")
	}
}
