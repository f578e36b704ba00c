package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func TestEndingsAgainstASortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var list Endings
	var want []Ending
	for step := range 60_000 {
		x := Ending{command.Time(step/100 + random.IntN(100)), random.Uint64N(5)}
		at, found := slices.BinarySearchFunc(want, x, func(a, b Ending) int { return int(record.OneIf(b.before(a)) - record.OneIf(a.before(b))) })
		switch draw := random.IntN(1000); {
		case draw == 0:
			list.DropThrough(x.time - 80)
			want = slices.DeleteFunc(want, func(e Ending) bool { return e.time <= x.time-80 })
		case draw < 20:
			if got := endingsFrom(&list, x); !slices.Equal(got, want[at:]) || list.Count != int64(len(want)) {
				t.Fatalf("from %v it has %v of %d, and not %v", x, got, list.Count, want[at:])
			}
		case draw < 450:
			list.add(x)
			want = slices.Insert(want, at, x)
		default:
			if list.remove(x); found {
				want = slices.Delete(want, at, at+1)
			}
		}
	}
}

func endingsFrom(l *Endings, first Ending) (all []Ending) {
	for c := l.cursorAt(first, command.Never); !c.done(); c.advance() {
		all = append(all, c.ending())
	}
	return all
}
