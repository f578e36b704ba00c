package command

import (
	"reflect"
	"testing"
)

// Conflicts are judged by DecodeForLog's parts, and commands run by Decode's.
func FuzzBothDecodersAgree(f *testing.F) {
	debit, take := Op{Kind: KindDebit, Key: []byte("a"), N: 3}, Op{Kind: KindWindow, Key: []byte("b"), N: 1, Limit: 5, PeriodMs: 1000}
	all := take.Append(debit.Append(AppendGroup(AppendOnce(nil, []byte("id"), 5000), KindAll, 2)))
	hold := Joint{KindHold, []byte("call"), 60_000}
	joint := hold.AppendCheck(hold.AppendCheck(hold.AppendHead(nil, 2), debit), take)
	nested := debit.Append(append(append(AppendGroup(nil, KindMulti, 3), all...), joint...))
	for _, c := range []Command{debit.Append(nil), all, joint, nested} {
		for _, form := range []Command{c, AppendNumbered(nil, c, SessionID{1}, 9, 2), AppendChained(nil, c, Numbering{Number: 9}, Predecessors{1, 4})} {
			if err := form.Validate(); err != nil {
				f.Fatal(err)
			}
			f.Add([]byte(form))
		}
	}
	f.Fuzz(func(t *testing.T, c []byte) {
		got := nested.Decoded() // so that its memory has been used
		if err := got.DecodeForLog(c); err == nil && !reflect.DeepEqual(got, Command(c).Decoded()) {
			t.Fatalf("%x is %+v, and also %+v", c, got, Command(c).Decoded())
		} else if err == nil && got.Cost() != Command(c).Cost() {
			t.Fatalf("%x costs %d, and also %d", c, got.Cost(), Command(c).Cost())
		}
	})
}

func TestTheShortCutTakesOnlyWhatTheValidatorTakes(t *testing.T) {
	taken := 0
	try := func(c Command) {
		var got, want Decoded
		if !got.decodeLoneCharge(c) {
			return
		}
		if taken++; want.decodeAnyForLog(c) != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%x is %+v, and to the validator %+v", []byte(c), got, want)
		}
	}
	for kind := KindAdd; kind < OpKindsEnd; kind++ {
		op := Op{Kind: kind, Key: []byte("k"), Hold: []byte("h"), N: 1, Limit: 5, PeriodMs: 1000, TTLMs: 9}.Append(nil)
		for _, c := range []Command{op, AppendNumbered(nil, op, SessionID{1}, 9, 2), AppendChained(nil, op, Numbering{Number: 9}, Predecessors{1, 4})} {
			for i := range c {
				try(c[:i])
				try(append(c[:i+1:i+1], c[i:]...))
				for range 256 { // which leaves the byte as it was
					c[i]++
					try(c)
				}
			}
		}
	}
	if taken < 10_000 {
		t.Errorf("it took only %d commands", taken)
	}
}
