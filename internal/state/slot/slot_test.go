package slot

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestKeysHaveTheSlotsThatRedisGivesThem(t *testing.T) {
	var s Store
	for key, want := range map[string]Slot{"123456789": 12739, "foo": 12182, "a": 15495, "x{foo}{bar}": 12182, "foo{}{bar}": 8363, "foo{{bar}}zap": 4015} {
		for _, database := range []int{0, 5} {
			if got := s.OfKey(append(command.DatabasePrefix(database), key...)); got != want {
				t.Errorf("%s in database %d: got %d, want %d", key, database, got, want)
			}
		}
	}
}

func TestAPrefixKeepsItsKeysTogetherWhateverFollows(t *testing.T) {
	s, err := NewStore("s", []string{"shop:", "acme:", "z", "use:{acme:}", "acme:"})
	if err != nil {
		t.Fatal(err)
	}
	for key, like := range map[string]string{"acme:{x}": "acme:", "shop:": "shop:", "zoo": "z", "use:{acme:}1": "acme:", "acme": "acme", "b{x}": "x", "shoq:1": "shoq:1"} {
		if s.OfKey([]byte(key)) != new(Store).OfKey([]byte(like)) {
			t.Errorf("%s is not in the slot of %s", key, like)
		}
	}
	for _, bad := range [][]string{{""}, {"a", "ab"}, {strings.Repeat("x", maxPrefixesBytes+1)}} {
		if _, err := NewStore("s", bad); err == nil {
			t.Errorf("%.20q was taken", bad)
		}
	}
}

func op(kind command.Kind, key string) command.Command {
	return command.Op{Kind: kind, Key: []byte(key), N: 1}.Append(nil)
}

func multi(parts ...command.Command) command.Command {
	return append(command.AppendGroup(nil, command.KindMulti, len(parts)), slices.Concat(parts...)...)
}

func TestACommandsSlotIsThatOfItsKeys(t *testing.T) {
	const a = 15495
	debit, forget, session := op(command.KindDebit, "a"), op(command.KindForget, "id"), command.NewSessionID(1, 1)
	hold := command.Joint{Kind: command.KindHold, Name: []byte("{b}call"), LifeMs: 1}
	for _, c := range []struct {
		cmd  command.Command
		want Slot
	}{
		{debit, a},
		{command.AppendNumbered(nil, debit, session, 1, 0), a},
		{append(command.AppendOnce(nil, []byte("id"), 1000), debit...), a},
		{hold.AppendCheck(hold.AppendHead(nil, 1), command.Op{Kind: command.KindDebit, Key: []byte("a")}), a},
		{multi(debit, op(command.KindGet, "{a}b")), a},
		{multi(debit, op(command.KindGet, "b"), debit), Crossed},
		{multi(debit, forget), Crossed},
		{command.Call{Program: []byte("p")}.Append(nil, [][]byte{[]byte("a"), []byte("b")}), Crossed},
		{command.Call{Program: []byte("p")}.Append(nil, nil), Any},
		{forget, Every},
		{command.AppendNumbered(nil, forget, session, 1, 0), Every},
		{command.Acknowledgement(session, 3), Every},
	} {
		if got := new(Store).Of(c.cmd); got != c.want {
			t.Errorf("%v: got %d, want %d", c.cmd, got, c.want)
		}
	}
}

func owning(t testing.TB, store, slots string, prefixes ...string) *Ownership {
	ranges, err := ParseRanges(slots)
	if err != nil {
		t.Fatal(err)
	}
	o, err := NewOwnership(Store{Name: store, Prefixes: prefixes}, ranges...)
	if err != nil {
		t.Fatal(err)
	}
	return o
}

func TestBadRangesAreRefused(t *testing.T) {
	for _, text := range []string{"", "3/3", "0/0", "0/257", "-1/2", "5-4", "0-16384", "1,,2", "a", "0-9,9"} {
		ranges, err := ParseRanges(text)
		if err == nil {
			_, err = NewOwnership(Store{Name: "s"}, ranges...)
		}
		if err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

func TestAMapNeedsEverySlotOfOneStoreOnce(t *testing.T) {
	first := Claim{Who: "first", Heard: true, Ownership: owning(t, "s", "1/2")}
	for want, second := range map[string]Claim{
		"<nil>":                               {Who: "second", Heard: true, Ownership: owning(t, "s", "0/2")},
		"owns slots 0,8000-8191":              {Who: "second", Heard: true, Ownership: owning(t, "s", "1-7999")},
		"both first and second own slot 8192": {Who: "second", Heard: true, Ownership: owning(t, "s", "0-8192")},
		"and second to store t":               {Who: "second", Heard: true, Ownership: owning(t, "t", "0/2")},
		"keeps the prefixes":                  {Who: "second", Heard: true, Ownership: owning(t, "s", "0/2", "acme:")},
		"second is a cluster of its own":      {Who: "second", Heard: true, Ownership: nil},
	} {
		if m, err := NewMap([]Claim{first, second}); !strings.Contains(fmt.Sprint(err), want) || err == nil && !slices.Equal(m.Order(), []int{1, 0}) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	for parts := 1; parts <= MaxGroups; parts++ {
		var claims []Claim
		for i := range parts {
			claims = append(claims, Claim{Who: "", Heard: true, Ownership: owning(t, "s", fmt.Sprint(i, "/", parts))})
		}
		if _, err := NewMap(claims); err != nil {
			t.Fatal(err)
		}
	}
}

func FuzzOwnership(f *testing.F) {
	f.Add(owning(f, "s", "0-9,20", "a:", "b:").Encode())
	f.Fuzz(func(t *testing.T, encoded string) {
		if o, _ := ParseOwnership(encoded); o != nil {
			NewMap([]Claim{{Who: "", Heard: true, Ownership: o}})
			if again, err := ParseOwnership(o.Encode()); !reflect.DeepEqual(o, again) {
				t.Errorf("%+v became %+v, %v", o, again, err)
			}
		}
	})
}

func BenchmarkSlotOfADebit(b *testing.B) {
	for name, key := range map[string]string{"tagged": strings.Repeat("k", 40) + "{0000000001}", "untagged": strings.Repeat("k", 52)} {
		b.Run(name, func(b *testing.B) {
			for s, cmd := new(Store), op(command.KindDebit, key); b.Loop(); {
				s.Of(cmd)
			}
		})
	}
}

func TestAGroupRefusesWhatIsNotItsOwn(t *testing.T) {
	own, other := op(command.KindDebit, "b"), op(command.KindDebit, "a")
	o := owning(t, "s", "0/3")
	if o.Refusal(own) != nil || !o.Refusal(other).IsMisplaced() || !o.Refusal(multi(own, op(command.KindGet, "f"))).IsMisplaced() {
		t.Error("a group must run exactly the commands that are in one of its slots")
	}
	if refusal := (*Ownership)(nil).Refusal(multi(own, other)); refusal != nil {
		t.Errorf("a cluster that is no group says %v", refusal)
	}
}
