package rules

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// plant writes files. A text that begins with "-> " makes a link, in place of any that is there.
func plant(t *testing.T, dir string, files map[string]string) {
	t.Helper()
	for name, text := range files {
		path := filepath.Join(dir, name)
		err := os.MkdirAll(filepath.Dir(path), 0o700)
		if target, isLink := strings.CutPrefix(text, "-> "); err == nil && isLink {
			os.Remove(path)
			err = os.Symlink(target, path)
		} else if err == nil {
			err = os.WriteFile(path, []byte(text), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func domainsOf(f *Folder) string {
	return strings.Join(slices.Sorted(maps.Keys(f.Rules().domains)), " ")
}

func TestEveryFileIsLoadedOrNamed(t *testing.T) {
	dir := t.TempDir()
	plant(t, dir, map[string]string{
		"a.yaml":           "domain: a\ndescriptors: [{key: k}]",
		"teams/deep/b.yml": "domain: b\n---\ndomain: c",
		"d":                "domain: d",
		"e.json":           `{"domain": "e"}`,
		"f.yaml.txt":       "domain: f",
		"same.yaml":        "-> a.yaml",
		"teams/up":         "-> ..",

		".hidden.yaml": "domain: hidden",
		"README.md":    "Write domain: and a name.",
		"a.yaml.bak":   "domain: a\ndescriptors: [{key: k}]",
		"notes.txt":    "Ask before you change these.",
	})
	folder, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	if got := domainsOf(folder); got != "a b c d e f" {
		t.Errorf("loaded %s", got)
	}
	var named []string
	for _, warning := range folder.Rules().Warnings {
		path, _, _ := strings.Cut(warning, ": not loaded, since ")
		named = append(named, filepath.Base(path))
	}
	if want := []string{".hidden.yaml", "README.md", "a.yaml.bak", "notes.txt"}; !slices.Equal(named, want) {
		t.Errorf("the warnings name %q, not %q", named, want)
	}
}

func TestAMistakeIsRefusedWhateverItsFileIsCalled(t *testing.T) {
	for text, want := range map[string]string{
		"domian: b\ndescriptors: []":         "billing:1: domian is not known",
		"":                                   "billing:1: the file is empty",
		"-> gone":                            "billing: no such file",
		"domain: a\ndescriptors: [{key: k}]": "a.yaml:2",
	} {
		dir := t.TempDir()
		plant(t, dir, map[string]string{"a.yaml": "domain: a\ndescriptors: [{key: k}]", "teams/billing": text})
		if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q got %v, not %s", text, err, want)
		}
	}
}

func TestAConfigMapIsLoadedOnceAndFollowed(t *testing.T) {
	dir := t.TempDir()
	plant(t, dir, map[string]string{
		"..1/shop": "domain: shop1", "..1/teams/search.yaml": "domain: search1",
		"..2/shop": "domain: shop2", "..2/teams/search.yaml": "domain: search2",
		"..data": "-> ..1", "shop": "-> ..data/shop", "teams": "-> ..data/teams",
	})
	folder, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	if got := domainsOf(folder); got != "search1 shop1" || folder.Rules().Warnings != nil {
		t.Errorf("loaded %s, and warned %q", got, folder.Rules().Warnings)
	}
	plant(t, dir, map[string]string{"..data": "-> ..2"})
	folder.Poll(time.Now())
	if _, err := folder.Poll(time.Now()); err != nil || domainsOf(folder) != "search2 shop2" {
		t.Errorf("after the swap: %s, %v", domainsOf(folder), err)
	}
}

func TestAFolderIsNoCopyAndProseIsNoRule(t *testing.T) {
	dir := t.TempDir()
	plant(t, dir, map[string]string{"a.yaml": "domain: a", "a.yaml.d/b.yaml": "domain: b", "README": "One file for each domain."})
	folder, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	if got := domainsOf(folder); got != "a b" {
		t.Errorf("loaded %s", got)
	}
}
