package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestASwitchPlantsItsBugAndNoOther(t *testing.T) {
	var p product
	p.add("main.go", "main", `package main
import "fmt"
const limit = 3
type box[T any] struct{ item T }
func (b *box[T]) put(item T) { b.item = item }
func sum[T ~int](first T, more ...T) (total T) {
	defer func() { total *= 10 }()
	for _, n := range more { first += n }
	return first
}
func main() {
	var b box[string]
	b.put("kept")
	fmt.Println(b.item, sum(1, 2, limit))
}`)
	bugs, err := parseBugs(`
bug: a lost item
@@ main.go
-b.item = item
+_ = item

bug: a difference
@@ main.go
-first += n
+first -= n

bug: two functions, of which another bug changes one
@@ main.go
-total *= 10
+total *= 100
@@ main.go
-b.put("kept")
+b.put("other")

bug: a constant
@@ main.go
-const limit = 3
+const limit = 4`)
	if err != nil {
		t.Fatal(err)
	}
	var board switchboard
	for i, want := range []int{1, 2, 3, 0} {
		found, err := p.locate(bugs[i])
		if err != nil {
			t.Fatal(err)
		}
		if got := board.add(found); got != want {
			t.Errorf("%q has switch %d, not %d", bugs[i].name, got, want)
		}
	}
	dir := t.TempDir()
	for name, source := range board.sources() {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(source), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := usersCache.compile(dir, "build", "-o", "program", "main.go", switchFile); err != nil {
		t.Fatal(err)
	}
	for number, want := range map[string]string{"0": "kept 60", "1": "60", "2": "kept -40", "3": "other 600"} {
		cmd := exec.Command(filepath.Join(dir, "program"))
		cmd.Env = []string{switchVariable + "=" + number}
		if out, err := cmd.Output(); err != nil || strings.TrimSpace(string(out)) != want {
			t.Errorf("switch %s gave %q and %v, not %q", number, out, err, want)
		}
	}
}
