package layers

import (
	"go/build"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tallyhouse/tallyhouse/"

// An edge is an import in a file of the release build. Our packages go by their folders.
type edge struct{ from, file, to string }

type graph []edge

// read parses the files itself. Go's test cache would not notice what "go list" reads.
func read(t *testing.T) (g graph) {
	t.Chdir("../..")
	for _, root := range []string{"client", "cmd", "internal"} {
		err := filepath.WalkDir(root, func(dir string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() {
				return err
			}
			if entry.Name() == "testdata" {
				return fs.SkipDir
			}
			pkg, err := build.ImportDir(dir, 0)
			if _, empty := err.(*build.NoGoError); empty {
				return nil
			}
			for _, imported := range pkg.Imports {
				for _, at := range pkg.ImportPos[imported] {
					g = append(g, edge{dir, at.Filename, strings.TrimPrefix(imported, module)})
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return g
}

// reach returns everything that a package depends on, each with a chain of imports that leads there.
func (g graph) reach(t *testing.T, start string) map[string]string {
	chains := map[string]string{start: start}
	for queue := []string{start}; len(queue) > 0; queue = queue[1:] {
		for _, e := range g {
			if _, known := chains[e.to]; e.from == queue[0] && !known {
				chains[e.to] = chains[e.from] + " → " + e.to
				queue = append(queue, e.to)
			}
		}
	}
	if delete(chains, start); len(chains) == 0 {
		t.Errorf("%s imports nothing: has it moved?", start)
	}
	return chains
}

func within(pkg string, trees ...string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return strings.HasPrefix(pkg+"/", tree+"/") })
}

func isOurs(pkg string) bool { return within(pkg, "client", "cmd", "internal") }

func isLibrary(pkg string) bool {
	first, _, _ := strings.Cut(pkg, "/")
	return strings.Contains(first, ".")
}

// isForTests is true of the standard library's helpers, and of ours, such as disktest.
func isForTests(pkg string) bool {
	return within(pkg, "testing") || !isLibrary(pkg) && strings.HasSuffix(path.Base(pkg), "test")
}

// Whatever the Go client depends on ends up in other people's programs.
func TestTheGoClientIsSmall(t *testing.T) {
	allowed := []string{
		"internal/serving/admit", "internal/serving/submit", "internal/state/command", "internal/serving/uplink", "internal/serving/uplink/upstream",
		"internal/serving/route", "internal/state/slot", "internal/serving/books", "internal/state/events", "internal/state/account",
		"internal/serving/front/native/frame", "internal/base/health", "internal/base/latency", "internal/serving/session", "internal/base/timeouts", "internal/base/wire",
		"internal/base/format", "internal/base/prefetch",
		"github.com/zeebo/xxh3",
	}
	for pkg, chain := range read(t).reach(t, "client") {
		if (isOurs(pkg) || isLibrary(pkg)) && !slices.Contains(allowed, pkg) {
			t.Error(chain)
		}
	}
}

func TestLowerLayersKnowNothingOfHigherOnes(t *testing.T) {
	g := read(t)
	for pkg, forbidden := range map[string][]string{
		"client":                        {"internal/serving/edge", "internal/process", "internal/replication", "internal/state/quota"},
		"internal/state/command":        {"internal"},
		"internal/state/account":        {"internal/state/quota", "internal/state/table", "internal/replication", "internal/serving"},
		"internal/state/table":          {"internal/state/command", "internal/state/quota"},
		"internal/state/quota":          {"internal/replication/paxos", "internal/replication/storage", "internal/state/script", "internal/process/auth", "internal/serving/front"},
		"internal/replication/paxos":    {"internal/state/command", "internal/state/quota", "internal/state/table", "internal/replication/storage", "internal/replication/peer"},
		"internal/replication/replica":  {"internal/serving/front", "internal/serving/edge", "internal/serving/uplink", "internal/serving/session", "internal/process/server"},
		"internal/serving/front/native": {"internal/state/quota", "internal/replication/paxos"},
		"internal/serving/front/web":    {"internal/state/quota", "internal/replication/paxos"},
		"internal/serving/front/envoy":  {"internal/state/quota", "internal/replication/paxos"},
		"internal/serving/front/resp":   {"internal/replication/paxos"}, // it compiles scripts, whose package also runs them on the state
	} {
		for reached, chain := range g.reach(t, pkg) {
			if within(reached, forbidden...) {
				t.Error(chain)
			}
		}
	}
}

// The laboratory is in the binary only as the commands that users run it with.
func TestTheProductImportsNothingThatTestsIt(t *testing.T) {
	commands := []string{"cmd/tallyhouse/bench.go", "cmd/tallyhouse/check.go", "cmd/tallyhouse/demo.go", "cmd/tallyhouse/dev.go"}
	g := read(t)
	for _, e := range g {
		if within(e.to, "internal/lab") && !within(e.from, "internal/lab") && !slices.Contains(commands, e.file) {
			t.Errorf("%s imports %s", e.file, e.to)
		}
	}
	for pkg, chain := range g.reach(t, "cmd/tallyhouse") {
		if isForTests(pkg) || within(pkg, "internal/lab/sim", "internal/lab/hostile", "internal/lab/mutants", "internal/lab/wrongclock", "internal/lab/freeze", "internal/lab/proxy") {
			t.Error(chain)
		}
	}
}

// Everything that can be set is a flag that --help shows, or that flag's variable.
func TestTheReleaseHasNoHiddenSwitches(t *testing.T) {
	hidden := regexp.MustCompile(`MarkHidden|\bHidden\b|os\.(Getenv|LookupEnv|Environ)\b.*`)
	allowed := map[string]string{"cmd/tallyhouse/main.go": "os.Environ())"}
	g := read(t)
	release := g.reach(t, "cmd/tallyhouse")
	release["cmd/tallyhouse"], release["client"] = "", ""
	seen := map[string]bool{}
	for _, e := range g {
		if _, linked := release[e.from]; !linked || seen[e.file] || within(e.from, "internal/lab") {
			continue
		}
		seen[e.file] = true
		source, err := os.ReadFile(e.file)
		if err != nil {
			t.Fatal(err)
		}
		for _, found := range hidden.FindAllString(string(source), -1) {
			if found != allowed[e.file] {
				t.Errorf("%s has %s: what only tests set belongs under the build tag testhooks", e.file, found)
			}
		}
	}
}
