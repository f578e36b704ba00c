package leftover

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func open(t *testing.T, name string) (*Files[string], string) {
	t.Helper()
	f, items, err := Open[string](name)
	if err != nil {
		t.Fatal(err)
	}
	return f, fmt.Sprint(items)
}

func TestAFileThatIsCutAnywhereHoldsWholeChanges(t *testing.T) {
	name := filepath.Join(t.TempDir(), "work")
	f, _ := open(t, name)
	f.Count.Store(3)
	f.Rewrite(maps.All(map[uint64]*string{1: new("a")}))
	f.Append(Change[string]{Serial: 2, Item: new("b")})
	f.Append(Change[string]{Serial: 2, Item: new("a+b"), Removed: 1})
	f.Close()
	whole, _ := os.ReadFile(f.path + ".items")
	var seen []string
	for end := range len(whole) + 1 {
		os.WriteFile(f.path+".items", whole[:end], 0o600)
		next, items := open(t, name)
		seen = append(seen, fmt.Sprint(next.Count.Load(), items))
		next.Close()
	}
	if got := fmt.Sprint(slices.Compact(seen)); got != "[3[] 3[a] 3[a b] 3[a+b]]" {
		t.Errorf("found %s", got)
	}
}

func TestNobodyTakesTheWorkOfARunningProcess(t *testing.T) {
	name := filepath.Join(t.TempDir(), "work")
	f, _ := open(t, name)
	defer f.Close()
	f.Rewrite(maps.All(map[uint64]*string{1: new("a")}))
	if _, items := open(t, name); items != "[]" {
		t.Errorf("found %s", items)
	}
}

func TestAChangeThatCannotBeWrittenLeavesNoStaleItem(t *testing.T) {
	name := filepath.Join(t.TempDir(), "work")
	f, _ := open(t, name)
	f.Count.Store(1)
	f.Rewrite(maps.All(map[uint64]*string{1: new("a")}))
	f.items.Close()
	if f.Append(Change[string]{Removed: 1}) == nil || f.IsCurrent() {
		t.Error("the failure was not reported")
	}
	f.Close()
	if next, items := open(t, name); items != "[]" || next.Count.Load() != 1 {
		t.Errorf("found %s, and a count of %d", items, next.Count.Load())
	}
}
