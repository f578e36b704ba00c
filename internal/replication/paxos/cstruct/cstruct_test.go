package cstruct

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

const commandCount = 5

type history = History[int]

// drawHistories draws three histories over any symmetric conflict relation. They
// start alike, since unrelated ones are seldom comparable.
func drawHistories(t *rapid.T) (a, b, c history) {
	matrix := rapid.SliceOfN(rapid.Bool(), commandCount*commandCount, commandCount*commandCount).Draw(t, "conflicts")
	commands := rapid.SliceOfN(rapid.IntRange(0, commandCount-1), 0, commandCount)
	start := New(func(a, b int) bool { return matrix[min(a, b)*commandCount+max(a, b)] }, commands.Draw(t, "start")...)
	draw := func(name string) history {
		shared := start.commands[:rapid.IntRange(0, start.Len()).Draw(t, "shared")]
		return New(start.conflict, shared...).Append(commands.Draw(t, name)...)
	}
	return draw("a"), draw("b"), draw("c")
}

// spellings is the definition: all sequences reached by swapping neighbours that commute.
func spellings(h history) [][]int {
	all := [][]int{h.Commands()}
	for next := 0; next < len(all); next++ {
		for i := 1; i < h.Len(); i++ {
			s := slices.Clone(all[next])
			s[i-1], s[i] = s[i], s[i-1]
			if !h.conflict(s[i-1], s[i]) && !slices.ContainsFunc(all, func(seen []int) bool { return slices.Equal(seen, s) }) {
				all = append(all, s)
			}
		}
	}
	return all
}

// everyHistory returns all that start with h.
func everyHistory(h history) []history {
	all := []history{h}
	for c := range commandCount {
		if !h.Contains(c) {
			all = append(all, everyHistory(h.Append(c))...)
		}
	}
	return all
}

func TestPrefixAndEqualMatchTheirDefinitions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, _, _ := drawHistories(t)
		spelled := spellings(b)
		for _, a := range everyHistory(New(b.conflict)) {
			want := slices.ContainsFunc(spelled, func(s []int) bool { return slices.Equal(s[:min(len(s), a.Len())], a.commands) })
			if a.IsPrefixOf(b) != want || a.Equal(b) != (want && a.Len() == b.Len()) {
				t.Fatalf("%v is a prefix of %v: %t", a.commands, b.commands, want)
			}
		}
	})
}

func TestBoundsAreTheGreatestAndTheLeast(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, _ := drawHistories(t)
		glb := a.GLB(b)
		lub, compatible := a.LUB(b)
		for _, x := range everyHistory(New(a.conflict)) {
			if (x.IsPrefixOf(a) && x.IsPrefixOf(b)) != x.IsPrefixOf(glb) {
				t.Fatalf("%v shows that %v is not the greatest lower bound", x.commands, glb.commands)
			}
			if (a.IsPrefixOf(x) && b.IsPrefixOf(x)) != (compatible && lub.IsPrefixOf(x)) {
				t.Fatalf("%v shows that %v (%t) is not the least upper bound", x.commands, lub.commands, compatible)
			}
		}
	})
}

func TestLatticeLaws(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := drawHistories(t)
		ab, compatible := a.LUB(b)
		ba, _ := b.LUB(a)
		absorbed, _ := a.LUB(a.GLB(b))
		next := rapid.IntRange(0, commandCount-1).Draw(t, "next")
		for law, holds := range map[string]bool{
			"glb commutes":               a.GLB(b).Equal(b.GLB(a)),
			"glb associates":             a.GLB(b).GLB(c).Equal(a.GLB(b.GLB(c))),
			"lub commutes":               ab.Equal(ba) && compatible == b.Compatible(a),
			"glb absorbs lub":            !compatible || a.GLB(ab).Equal(a),
			"lub absorbs glb":            absorbed.Equal(a),
			"appending extends":          a.IsPrefixOf(a.Append(next)) && a.Append(next).Contains(next),
			"pairwise compatible is all": !compatible || ab.Compatible(c) == (a.Compatible(c) && b.Compatible(c)),
			"glb keeps what both hold":   !compatible || a.GLB(b).Contains(next) == (a.Contains(next) && b.Contains(next)),
		} {
			if !holds {
				t.Fatalf("%s: not for %v, %v and %v", law, a.commands, b.commands, c.commands)
			}
		}
	})
}

func TestComparingIsQuadraticAndAppendingCopies(t *testing.T) {
	const n = 300
	calls := 0
	up := New(func(a, b int) bool { calls++; return false })
	down := up
	for i := range n {
		up, down = up.Append(i), down.Append(n-1-i)
	}
	if !up.Compatible(down) || calls > n*n {
		t.Fatalf("%d calls of conflict", calls)
	}
	if x, y := up.Append(-1), up.Append(-2); !x.Contains(-1) || y.Contains(-1) || up.Len() != n {
		t.Fatal("two extensions of one history share memory")
	}
}
