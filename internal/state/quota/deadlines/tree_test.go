package deadlines

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

type hold struct {
	deadline command.Time
	amount   int64
}

func newPool() *Pool {
	p := NewPool(&table.New(table.Config{Chunks: 1}).Filler)
	return &p
}

func sumOf(holds []hold) (sum int128.Int) {
	for _, h := range holds {
		sum = sum.Plus(h.amount)
	}
	return sum
}

// countUpTo takes holds that are in order.
func countUpTo(holds []hold, at command.Time) int {
	count, _ := slices.BinarySearchFunc(holds, at+1, func(h hold, at command.Time) int { return cmp.Compare(h.deadline, at) })
	return count
}

func compare(t *testing.T, p *Pool, tree Tree, holds []hold, at command.Time) {
	t.Helper()
	var want []Tree
	ended, first, latest := countUpTo(holds, at), command.Never, command.Time(0)
	for i, h := range holds {
		if latest = h.deadline; i < ended {
			continue
		}
		if first = min(first, h.deadline); len(want) == 0 || want[len(want)-1].Latest != h.deadline {
			want = append(want, Tree{Latest: h.deadline})
		}
		want[len(want)-1].add(int128.Of(h.amount), 1)
	}
	if got := slices.Collect(p.After(tree, at)); !slices.Equal(got, want) {
		t.Fatalf("after %d there are %v, and not %v", at, got, want)
	}
	if tree.Held() != sumOf(holds) || int(tree.Count) != len(holds) || tree.Latest != latest || p.SumUpTo(tree, at) != sumOf(holds[:ended]) ||
		int(p.CountAfter(tree, at)) != len(holds)-ended || p.FirstAfter(tree, at) != first || p.HasEnd(tree, at+1) != (first == at+1) {
		t.Fatalf("at %d, %+v does not stand for %v", at, tree, holds)
	}
}

func TestATreeAgreesWithASortedList(t *testing.T) {
	for seed := range uint64(60) {
		r, p := rand.New(rand.NewPCG(seed, 0)), newPool()
		var tree Tree
		var holds []hold
		spread, size := command.Time(1)<<r.IntN(14), 1<<r.IntN(12)
		for now := command.Time(1); now < 6000; now++ {
			switch growing := now/1500%2 == 0; {
			case r.IntN(1000) == 0:
				at := now - command.Time(r.IntN(size))
				if ended := countUpTo(holds, at); p.Cut(&tree, at) != sumOf(holds[:ended]) {
					t.Fatalf("seed %d: a cut gives back another sum", seed)
				} else {
					holds = holds[ended:]
				}
			case len(holds) == 0 || len(holds) < size && (r.IntN(8) > 0) == growing:
				h := hold{now + command.Time(r.Int64N(int64(spread))), r.Int64N(math.MaxInt64)}
				p.Add(&tree, h.deadline, h.amount)
				holds = slices.Insert(holds, countUpTo(holds, h.deadline), h)
			default:
				i := [...]int{0, len(holds) - 1, r.IntN(len(holds))}[seed%3]
				p.Remove(&tree, holds[i].deadline, holds[i].amount)
				holds = slices.Delete(holds, i, i+1)
			}
			if p.Gather(&tree, now); now%16 == 0 {
				compare(t, p, tree, holds, now-command.Time(r.IntN(size))+spread/2)
			}
		}
		p.Free(&tree)
		if p.Reclaim(math.MaxInt); p.Usage() != (Usage{}) {
			t.Fatalf("seed %d: %+v is left", seed, p.Usage())
		}
	}
}

func TestNoOrderOfHoldsMakesATreeLargeOrDeep(t *testing.T) {
	const holds, mostHeight = 20_000, 6
	r := rand.New(rand.NewPCG(1, 0))
	rising := make([]int, holds)
	for i := range rising {
		rising[i] = i
	}
	falling := slices.Clone(rising)
	slices.Reverse(falling)
	orders := [][]int{rising, falling, r.Perm(holds)}
	for i := range len(orders) * len(orders) {
		var tree Tree
		p := newPool()
		check := func() {
			height := 0
			for part := tree; !part.isLeaf(); part = p.parts(&part)[0] {
				height++
			}
			if u := p.Usage(); u.UsedBytes+min(u.Leaves, 1)*lineBytes > u.Leaves*MostBytesEach || u.Leaves != int64(tree.Count) || height > mostHeight {
				t.Fatalf("%d holds take %+v, in %d levels", tree.Count, u, height)
			}
		}
		for _, n := range orders[i/len(orders)] {
			p.Add(&tree, command.Time(1+n), 1)
			check()
		}
		for _, n := range orders[i%len(orders)] {
			p.Remove(&tree, command.Time(1+n), 1)
			check()
		}
	}
}

func TestManyHoldsLapseInFewSteps(t *testing.T) {
	const holds = 200_000
	var tree Tree
	p := newPool()
	for i := range command.Time(holds) {
		p.Add(&tree, 1+i, 2)
	}
	if lapsed := p.Cut(&tree, holds-10); lapsed != int128.Of(2*(holds-10)) || holds-p.leaves > 1000 {
		t.Errorf("%v has lapsed, and %d leaves were visited", lapsed, holds-p.leaves)
	}
}

func TestEveryFlippedBitOfATreeShows(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		tree := Tree{command.Time(r.Int64()), r.Uint64(), r.Int32(), r.Uint32(), Place(r.Uint32()), r.Uint32()}
		tree.seal()
		for bit := range 8 * treeBytes {
			harmed := tree
			unsafe.Slice((*byte)(unsafe.Pointer(&harmed)), treeBytes)[bit/8] ^= 1 << (bit % 8)
			if table.Catch(harmed.verify) == nil {
				t.Fatalf("bit %d of %+v", bit, tree)
			}
		}
	}
}

func TestTheSameBitOfTwoWordsOfABoxShows(t *testing.T) {
	r, p := rand.New(rand.NewPCG(1, 0)), newPool()
	at := p.NewBox()
	words := (*[lineBytes / 8]uint64)(p.item(at))
	for range 200 {
		tree, pair := leaf(command.Time(r.Int64()), int128.Of(r.Int64()), r.Uint32()), r.Perm(len(words))
		for bit := range 64 {
			p.FillBox(at, &tree, r.Uint64(), r.Uint64(), command.Time(r.Int64()))
			words[pair[0]] ^= 1 << bit
			words[pair[1]] ^= 1 << bit
			if table.Catch(func() { p.Box(at) }) == nil {
				t.Fatalf("bit %d of words %v goes unnoticed", bit, pair[:2])
			}
		}
	}
}

// The box next door is sound, and has another counter's balance.
func TestADamagedWayToAPageLeadsToNoOtherBox(t *testing.T) {
	p := newPool()
	first, second := p.NewBox(), p.NewBox()
	p.FillBox(first, new(Tree), 1, 1, 0)
	p.FillBox(second, new(Tree), 2, 1, 0)
	end := (*unsafe.Pointer)(unsafe.Pointer(&p.ends[0]))
	*end = unsafe.Add(*end, -lineBytes)
	if table.Catch(func() { p.Box(first) }) == nil {
		t.Errorf("a balance of 1 has become %d", p.Box(first).Balance)
	}
}

// BenchmarkHold opens a hold and closes another, on a counter that has so many. They leave in the order in which they came, or in any.
func BenchmarkHold(b *testing.B) {
	for _, c := range []struct {
		name     string
		open     int
		shuffled bool
	}{{"1", 1, false}, {"10", 10, false}, {"1000", 1000, false}, {"50000", 50_000, false}, {"10-shuffled", 10, true}, {"50000-shuffled", 50_000, true}} {
		b.Run(c.name, func(b *testing.B) {
			var tree Tree
			p, r, open, now := newPool(), rand.New(rand.NewPCG(1, 0)), make([]command.Time, c.open), command.Time(0)
			for i := range open {
				now++
				open[i] = now
				p.Add(&tree, now, 1)
			}
			for i := 0; b.Loop(); i = (i + 1) % len(open) {
				if c.shuffled {
					i = r.IntN(len(open))
				}
				p.Remove(&tree, open[i], 1)
				now++
				open[i] = now
				p.Add(&tree, now, 1)
			}
		})
	}
}
