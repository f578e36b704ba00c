package sim

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// simulated lists the packages that a seed must decide entirely, each with the
// files that connect it to the real world instead.
var simulated = map[string][]string{
	"replication/paxos": nil, "replication/lineage": nil, "replication/follow": nil, "replication/roster": nil, "base/format": nil, "replication/rejoin": nil, "replication/liveness": nil, "state/command": nil, "state/quota": nil, "state/quota/*": nil, "base/int128": nil, "serving/admit": nil, "serving/session": nil, "serving/order": nil, "base/wire": nil,
	"state/executor": nil, "state/script": nil, "state/script/values": nil, "serving/syntax": nil, "replication/catchup": nil, "replication/storage/checkpoint": nil, "replication/clock": nil, "replication/beacon": nil, "replication/digest": nil, "replication/bounds": nil, "replication/label": nil, "base/health": nil, "base/timeouts": nil, "state/tenant": nil, "state/claim": nil,
	"state/account": nil, "state/collection": nil, "base/glob": nil, "state/slot": nil, "state/events": nil, "serving/route": nil, "base/prefetch": nil,
	"replication/replica": nil, "replication/replica/propose": nil, "replication/replica/datadir": nil, "replication/replica/shared": nil, "replication/replica/frames": nil,
	"replication/replica/discovery": nil, "replication/replica/localcopy": nil, "replication/replica/joining": nil,
	"replication/replica/members": {"addresses.go"}, // it parses them with package net
}

var (
	impureImport = regexp.MustCompile(`^"((os|net|syscall|crypto/rand|math/rand|context|log|golang.org/x/sys)|(os|net|golang.org/x)/.*)"$`)
	impureName   = regexp.MustCompile(`^(time\.(Now|Since|Until|Sleep|After.*|Tick.*|NewT.*)|rand\.([IU].*|N|Float.*|Perm|Shuffle|.*Float64)|fmt\.Print.*|sync\.WaitGroup|disk\.OpenOS)$`)
)

// impurities returns what in a file does I/O, reads a clock, draws unseeded
// numbers or starts a goroutine.
func impurities(t *testing.T, path string, source any) (found []string) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		var what string
		switch n := node.(type) {
		case *ast.ImportSpec:
			what = impureImport.FindString(n.Path.Value)
		case *ast.SelectorExpr:
			if pkg, ok := n.X.(*ast.Ident); ok {
				what = impureName.FindString(pkg.Name + "." + n.Sel.Name)
			}
		case *ast.GoStmt, *ast.ChanType:
			what = "a goroutine or a channel"
		}
		if what != "" {
			found = append(found, files.Position(node.Pos()).String()+": "+what)
		}
	}
	return found
}

func TestTheSimulatedCodeTouchesNothingReal(t *testing.T) {
	for pkg, exempt := range simulated {
		paths := must(filepath.Glob("../../" + pkg + "/*.go"))
		if len(paths) == 0 {
			t.Errorf("there is no package %s", pkg)
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") || slices.Contains(exempt, filepath.Base(path)) {
				continue
			}
			for _, impurity := range impurities(t, path, nil) {
				t.Errorf("%s; take it as an argument, or from the Env", impurity)
			}
		}
	}
}

func TestImpuritiesAreSeen(t *testing.T) {
	const source = `package p
		import ("os"; "net/http"; "math/rand/v2"; "time")
		func f(r *rand.Rand, d time.Duration) { go f(rand.New(nil), time.Since(t)); rand.IntN(r.IntN(2)) }`
	if found := impurities(t, "p.go", source); len(found) != 5 {
		t.Errorf("want two imports, a goroutine, a clock and a number; found %q", found)
	}
}
