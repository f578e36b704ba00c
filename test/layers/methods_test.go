package layers

import (
	"go/types"
	"maps"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

// mostMethods is what a reader can still survey. A type that needs more has several jobs, and each should be a type with fields of its own.
const mostMethods = 60

// largerTypes are those that still have more, with the most that each may have. Add none.
var largerTypes = map[string]int{
	// Each declares fewer than mostMethods, and gets the rest from what it embeds.
	"paxos.Node": 215, "localcopy.historyLearner": 215,
	"resp.reader": 95, "resp.request": 70,
	"replica.voter": 75, "replica.follower": 70,
	"lua.frame": 80, "lua.layout": 85, "lua.matcher": 95, "lua.jsonEncoder": 85, "lua.jsonDecoder": 85,
	"poll.Conn": 65, "poll.beneath": 65, "server.edgeLink": 65,
}

func TestNoTypeHasTooManyMethods(t *testing.T) {
	var patterns []string
	release := read(t).reach(t, "cmd/tallyhouse")
	for pkg := range release {
		if isOurs(pkg) && !within(pkg, "internal/lab") {
			patterns = append(patterns, "./"+pkg)
		}
	}
	for name, count := range methodCounts(t, append(patterns, "./cmd/tallyhouse", "./client")...) {
		if most := max(mostMethods, largerTypes[name]); count > most {
			t.Errorf("%s has %d methods, and may have %d: give one of its jobs to another type", name, count, most)
		}
	}
}

func TestEmbeddingHidesNoMethods(t *testing.T) {
	if counts := methodCounts(t, "./testdata/embedding"); !maps.Equal(counts, map[string]int{"embedding.inner": 2, "embedding.Outer": 3}) {
		t.Errorf("counted %v", counts)
	}
}

// methodCounts includes the methods that a type gets from those of ours that it embeds.
func methodCounts(t *testing.T, patterns ...string) map[string]int {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax}, patterns...)
	if err != nil || packages.PrintErrors(loaded) > 0 {
		t.Fatalf("loading %v: %v", patterns, err)
	}
	counts := map[string]int{}
	for _, pkg := range loaded {
		for _, name := range pkg.Types.Scope().Names() {
			if declared, ok := pkg.Types.Scope().Lookup(name).(*types.TypeName); ok && !declared.IsAlias() {
				for method := range types.NewMethodSet(types.NewPointer(declared.Type())).Methods() {
					if from := method.Obj().Pkg(); from != nil && within(strings.TrimPrefix(from.Path(), module), "client", "cmd", "internal", "test") {
						counts[pkg.Name+"."+name]++
					}
				}
			}
		}
	}
	return counts
}
