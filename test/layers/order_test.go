package layers

import (
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// layers are the folders of internal/. A package imports only from its own, and from those before it.
var layers = []string{"base", "state", "replication", "serving", "process", "lab"}

// seams are the packages that a lower layer may import all the same: how requests
// are handed over, and the threads, users and files that every port needs.
var seams = []string{
	"internal/serving/submit", "internal/serving/admit", "internal/serving/admit/share", "internal/serving/syntax",
	"internal/process/poll", "internal/process/thread", "internal/process/auth", "internal/process/audit",
	"internal/process/settings/form", "internal/process/settings/size",
}

// rank is the place of the folder beneath root that a package is in, or -1.
func rank(pkg, root string, order []string) int {
	return slices.IndexFunc(order, func(folder string) bool { return within(pkg, path.Join(root, folder)) })
}

func TestNoLayerImportsAHigherOne(t *testing.T) {
	for _, e := range read(t) {
		from, to := rank(e.from, "internal", layers), rank(e.to, "internal", layers)
		if within(e.from, "internal") && from < 0 {
			t.Fatalf("%s is in no layer", e.from)
		}
		if from >= 0 && to > from && !slices.Contains(seams, e.to) {
			t.Errorf("%s imports %s", e.file, e.to)
		}
	}
}

const quota = "internal/state/quota"

func TestThePartsOfTheStateMachineKeepTheOrderOfItsDoc(t *testing.T) {
	g, order := read(t), packagesInDoc(t, quota)
	for _, e := range g {
		switch from := rank(e.from, quota, order); {
		case !strings.HasPrefix(e.from, quota+"/") || isForTests(e.from):
		case from < 0:
			t.Fatalf("doc.go does not list %s", e.from)
		case e.to == quota || rank(e.to, quota, order) > from:
			t.Errorf("%s imports %s", e.file, e.to)
		}
	}
}

// packagesInDoc returns the first column of the list in a package's doc.go.
func packagesInDoc(t *testing.T, pkg string) (order []string) {
	doc, err := os.ReadFile(pkg + "/doc.go")
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range regexp.MustCompile(`(?m)^//\t(\w+)  `).FindAllSubmatch(doc, -1) {
		order = append(order, string(row[1]))
	}
	return order
}

// Others may name a record by a table.Key. But one that went round the store would be neither counted nor saved.
func TestOnlyTheStoreHasTheTable(t *testing.T) {
	reaches, seen := regexp.MustCompile(`\btable\.(Table|New)\b|\.Table\.`), map[string]bool{}
	for _, e := range read(t) {
		if seen[e.file] || !within(e.from, "internal/state", "internal/replication") || within(e.from, quota+"/store", "internal/state/table") {
			continue
		}
		seen[e.file] = true
		if source, err := os.ReadFile(e.file); err != nil || reaches.Match(source) {
			t.Errorf("%s reaches the table, or cannot be read: %v", e.file, err)
		}
	}
}
