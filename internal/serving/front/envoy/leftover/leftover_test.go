package leftover

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func create(t *testing.T, name string) *Files[string] {
	t.Helper()
	f, err := Create[string](Place{Path: name})
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func abandoned(name string) (countsAndItems string) {
	for w := range Abandoned[string](Place{Path: name}) {
		countsAndItems += fmt.Sprint(w.Count, w.Items)
	}
	return countsAndItems
}

func TestAFileThatIsCutAnywhereHoldsWholeChanges(t *testing.T) {
	name := filepath.Join(t.TempDir(), "work")
	f := create(t, name)
	f.Count.Add(3)
	f.Rewrite(maps.All(map[uint64]*string{1: new("a")}))
	f.Append(Change[string]{Serial: 2, Item: new("b")})
	f.Append(Change[string]{Serial: 2, Item: new("a+b"), Removed: 1})
	f.Close()
	whole, _ := os.ReadFile(f.path + ".items")
	var seen []string
	for end := range len(whole) + 1 {
		os.WriteFile(f.path+".items", whole[:end], 0o600)
		seen = append(seen, abandoned(name))
	}
	if got := fmt.Sprint(slices.Compact(seen)); got != "[3 [] 3 [a] 3 [a b] 3 [a+b]]" {
		t.Errorf("found %s", got)
	}
}

func TestNobodyTakesTheWorkOfARunningProcess(t *testing.T) {
	name := filepath.Join(t.TempDir(), "work")
	f := create(t, name)
	defer f.Close()
	f.Rewrite(maps.All(map[uint64]*string{1: new("a")}))
	if items := abandoned(name); items != "" {
		t.Errorf("found %s", items)
	}
}

func TestAChangeThatCannotBeWrittenLeavesNoStaleItem(t *testing.T) {
	name := filepath.Join(t.TempDir(), "work")
	f := create(t, name)
	f.Count.Add(1)
	f.Rewrite(maps.All(map[uint64]*string{1: new("a")}))
	f.items.Close()
	if f.Append(Change[string]{Removed: 1}) == nil || f.IsCurrent() {
		t.Error("the failure was not reported")
	}
	f.Close()
	if found := abandoned(name); found != "1 []" {
		t.Errorf("found %s", found)
	}
}

func TestWorkIsTakenOnce(t *testing.T) {
	for byHand, want := range map[bool]int{false: 1, true: 0} {
		name, adopted := filepath.Join(t.TempDir(), "work"), 0
		f := create(t, name)
		f.Count.Add(1)
		f.Rewrite(maps.All(map[uint64]*string{1: new("a")}))
		f.Close()
		for w := range Abandoned[string](Place{Path: name}) {
			if found := abandoned(name); found != "" {
				t.Errorf("a second process finds %s", found)
			}
			if byHand {
				os.Remove(f.ItemsPath())
			}
			w.Take(func(*string) { adopted++ })
			w.Discard()
		}
		if files, _ := filepath.Glob(name + "*"); adopted != want || files != nil {
			t.Errorf("%d items were adopted, not %d, and %v are left", adopted, want, files)
		}
	}
}

func TestOnlyWhatWasSavedOutlastsAReboot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "[a folder]", "work")
	f, err := Create[string](Place{path, "first"})
	if err != nil {
		t.Fatal(err)
	}
	f.Count.Add(2)
	f.Rewrite(maps.All(map[uint64]*string{1: new("a"), 2: new("b")}))
	if err := f.Save([]string{"a"}); err != nil {
		t.Fatal(err)
	}
	f.Close()
	for boot, want := range map[string]string{"first": "2 true [a b]", "other": "2 false [a]"} {
		var found string
		for w := range Abandoned[string](Place{path, boot}) {
			found += fmt.Sprint(w.Count, w.IsExact, w.Items)
		}
		if found != want {
			t.Errorf("the %s boot finds %s", boot, found)
		}
	}
}

func TestACountOutlivesTheLossOfItsPage(t *testing.T) {
	f := create(t, filepath.Join(t.TempDir(), "work"))
	defer f.Close()
	f.counted.Truncate(0)
	if f.Count.Add(1); f.Count.Load() != 1 {
		t.Errorf("it is %d", f.Count.Load())
	}
}
