package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"regexp"
	"testing"
)

var (
	// timeoutName matches what a timeout tends to be called, or passed to.
	timeoutName = regexp.MustCompile(`(?i)timeout|deadline|patience|backoff|redial`)
	timeUnit    = regexp.MustCompile(`^(Millisecond|Second|Minute|Hour)$`)
)

func TestEveryTimeoutIsInOnePlace(t *testing.T) {
	seen := map[string]bool{}
	for _, e := range read(t) {
		if !seen[e.file] && within(e.from, "internal") && !within(e.from, "internal/base/timeouts", "internal/lab") && !isForTests(e.from) {
			for _, at := range strayTimeouts(t, e.file, nil) {
				t.Errorf("%s: name this timeout in package timeouts, with its reason", at)
			}
		}
		seen[e.file] = true
	}
}

func TestStrayTimeoutsAreSeen(t *testing.T) {
	const source = `package p
		const dialTimeout, pace = 3 * time.Second, time.Second
		var _ = Server{IdleTimeout: time.Minute, Every: time.Minute}
		func f(ms int) { WithTimeout(ctx, 2*time.Second); WithTimeout(ctx, time.Duration(ms)*time.Millisecond) }`
	if found := strayTimeouts(t, "p.go", source); len(found) != 3 {
		t.Errorf("want a constant, a field and an argument; found %v", found)
	}
}

func TestEveryTimeoutIsExplained(t *testing.T) {
	paths, _ := filepath.Glob("../../internal/base/timeouts/*.go")
	if len(paths) == 0 {
		t.Fatal("there is no package timeouts")
	}
	for _, path := range paths {
		files, file := parse(t, path, nil)
		for node := range ast.Preorder(file) {
			value, isValue := node.(*ast.ValueSpec)
			function, isFunction := node.(*ast.FuncDecl)
			if isValue && value.Doc == nil || isFunction && function.Doc == nil {
				t.Errorf("%s: give the reason for this timeout", files.Position(node.Pos()))
			}
		}
	}
}

// strayTimeouts finds where a fixed duration is given to a name that sounds like a timeout.
func strayTimeouts(t *testing.T, path string, source any) (found []token.Position) {
	files, file := parse(t, path, source)
	check := func(name, value ast.Expr) {
		if timeoutName.MatchString(lastName(name)) && isFixedDuration(value) {
			found = append(found, files.Position(value.Pos()))
		}
	}
	for node := range ast.Preorder(file) {
		switch n := node.(type) {
		case *ast.ValueSpec:
			for i, value := range n.Values {
				check(n.Names[i], value)
			}
		case *ast.KeyValueExpr:
			check(n.Key, n.Value)
		case *ast.CallExpr:
			for _, arg := range n.Args {
				check(n.Fun, arg)
			}
		}
	}
	return found
}

func parse(t *testing.T, path string, source any) (*token.FileSet, *ast.File) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	return files, file
}

func lastName(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.Ident:
		return e.Name
	case *ast.SelectorExpr:
		return e.Sel.Name
	}
	return ""
}

// isFixedDuration is true of a unit of time, alone or times a number.
func isFixedDuration(e ast.Expr) bool {
	if product, ok := e.(*ast.BinaryExpr); ok {
		_, isNumber := product.X.(*ast.BasicLit)
		return isNumber && isFixedDuration(product.Y)
	}
	return timeUnit.MatchString(lastName(e))
}
